// Harbor records a movement of funds in one event and its reason in another. People read them as one entry.

import type { Event } from "@harbor/client/api";

/** An event, with the movement of funds that it explains, if there is one. */
export interface Entry {
  event: Event;
  movement?: Event;
  /** That of a transfer which came back. It is in an event of its own. */
  memo?: string;
  /** Its transaction, where a list spans several. */
  id?: string;
  /** The place of its first event, where a list leaves some events out. */
  height?: number;
  index?: number;
}

/** By application, the kinds of event that come just after the movement that they explain, and just before. */
const reasons: Record<string, { after: string[]; before: string[] }> = {
  provider: { after: ["claim", "delegate"], before: ["payout"] },
  items: { after: ["item_sold"], before: [] },
  lending: {
    after: ["loan_deposited", "loan_repaid"],
    before: ["loan_withdrawn", "loan_borrowed", "loan_seized"],
  },
};

const isMovement = ({ kind }: Event) => kind === "transfer" || kind === "asset:moved";

const isTransferNews = ({ kind }: Event) => /^asset:(sent|arrived|returned)$/.test(kind);

/** Reports whether an entry only names an account, as the far end of a transfer. Its funds moved on another ledger, or not at all. */
export const movesNothing = ({ event, movement }: Entry) => !movement && isTransferNews(event);

function areNeighbours(first: Entry, second: Entry): boolean {
  if (first.id !== second.id || first.height !== second.height) return false;
  return first.index === undefined || first.index + 1 === second.index;
}

/** Joins each movement with its reason. A joined entry keeps the first one's other fields. Joining twice is harmless. */
export function joined<T extends Entry>(entries: readonly T[], application = ""): T[] {
  const { after = [], before = [] } = Object.hasOwn(reasons, application) ? (reasons[application] ?? {}) : {};
  const explainsLast = (event: Event) =>
    after.includes(event.kind) || event.kind === "fee:sponsored" || isTransferNews(event);
  const all: T[] = [];
  for (const entry of entries) {
    const last = all.at(-1);
    const mayJoin = last && !last.movement && !entry.movement && areNeighbours(last, entry);
    if (last && entry.event.kind === "asset:memo") all[all.length - 1] = { ...last, memo: entry.event.subject };
    else if (!mayJoin || last.event.amount !== entry.event.amount) all.push(entry);
    else if (isMovement(last.event) && explainsLast(entry.event))
      all[all.length - 1] = { ...last, event: entry.event, movement: last.event };
    else if (before.includes(last.event.kind) && isMovement(entry.event))
      all[all.length - 1] = { ...last, movement: entry.event };
    else all.push(entry);
  }
  return all;
}
