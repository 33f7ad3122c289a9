// The rows of a list of events. Only a movement has an amount, and only the bank can record one, so rows add up in any
// application. Every other event is a note, or else lends its name to the movements that it explains.

import type { Event } from "@harbor/client/api";
import { isAbroad } from "./keyless.js";

/** A movement of funds, or a note. */
export interface Entry {
  /** What the row is called after: a movement's reason if that is known, and else the event itself. */
  event: Event;
  movement?: Event;
  /** That of a transfer which came back. It is in an event of its own. */
  memo?: string;
  /** Its transaction, where a list spans several. */
  id?: string;
  /** The place of its movement or note, where a list leaves some events out. */
  height?: number;
  index?: number;
}

/** These events change a balance, and nothing else does. No application can emit them. */
export const isMovement = ({ kind }: Event) => ["transfer", "fee", "burn", "asset:moved"].includes(kind);

/** Returns the currency of a movement, given the ledger's own. */
export const assetMoved = ({ kind, subject }: Event, own: number) => (kind === "asset:moved" ? Number(subject) : own);

/** Returns by how much a movement changes an account's balance. */
export function changeOf({ kind, from, to, amount }: Event, account: string): bigint {
  // Other ledgers' currencies only pass through that account.
  if (kind === "asset:moved" && isAbroad(account)) return 0n;
  return (to === account ? amount : 0n) - (from === account ? amount : 0n);
}

/**
 * By application, the kinds of event that come just after the payments that they explain, and just before. This only
 * names rows. An event that is missing here is a note beside its payment, and the sums are the same.
 */
const reasons = new Map([
  ["provider", { after: ["claim", "delegate"], before: ["payout"] }],
  ["items", { after: ["item_sold"], before: [] }],
  [
    "lending",
    {
      after: ["loan_deposited", "loan_repaid", "loan_liquidated"],
      before: ["loan_withdrawn", "loan_borrowed", "loan_seized"],
    },
  ],
]);

const isTransferNews = ({ kind }: Event) => /^asset:(sent|arrived|returned)$/.test(kind);

/** Reports whether an entry only names an account, as the far end of a transfer. Its funds moved on another ledger, or not at all. */
export const isFarEnd = ({ event, movement }: Entry) =>
  !movement && (isTransferNews(event) || event.kind === "asset:memo");

const isUnexplained = ({ event, movement }: Entry) =>
  event === movement && (event.kind === "transfer" || event.kind === "asset:moved");

function isAhead(first: Entry, second: Entry, places: number): boolean {
  if (first.id !== second.id || first.height !== second.height) return false;
  return first.index === undefined || first.index + places === second.index;
}

/** A debt is paid in two parts, its interest and its principal. */
const mostParts = 2;

/** Returns how many of a list's last rows are the payments that a reason adds up, or 0. */
function countParts(rows: readonly Entry[], reason: Entry): number {
  let total = 0n;
  for (let count = 1; count <= mostParts; count++) {
    const part = rows.at(-count);
    if (!part || !isUnexplained(part) || !isAhead(part, reason, count)) break;
    total += part.event.amount;
    if (total === reason.event.amount) return count;
  }
  return 0;
}

/** Adds the next event to some rows. Each movement stays one row, whatever it is then called. */
export function addEntry<T extends Entry>(rows: T[], entry: T, application = ""): void {
  const { after = [], before = [] }: { after?: string[]; before?: string[] } = reasons.get(application) ?? {};
  const [{ event }, last] = [entry, rows.at(-1)];
  if (isMovement(event)) {
    const isAnnounced =
      last && !last.movement && before.includes(last.event.kind) && last.event.amount === event.amount;
    if (isAnnounced && isAhead(last, entry, 1)) rows.splice(-1, 1, { ...entry, event: last.event, movement: event });
    else rows.push({ ...entry, movement: event });
  } else if (event.kind === "asset:memo" && last?.movement && isAhead(last, entry, 2)) {
    last.memo = event.subject;
  } else {
    const explains = after.includes(event.kind) || event.kind === "fee:sponsored" || isTransferNews(event);
    const parts = explains ? countParts(rows, entry) : 0;
    if (parts === 0) rows.push(entry);
    else for (const part of rows.slice(-parts)) part.event = event;
  }
}

/** Returns the rows of all the events of one result. */
export function entriesOf(events: readonly Event[], application?: string): Entry[] {
  const rows: Entry[] = [];
  for (const event of events) addEntry(rows, { event }, application);
  return rows;
}
