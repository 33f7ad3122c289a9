import type { PlacedEvent } from "@harbor/client/api";
import { addEntry, type Entry, isFarEnd } from "./entries.js";
import type { Ledger } from "./network.js";
import type { Call } from "./poll.js";

const pageEntries = 50;

// A search may have to read blocks. It widens step by step, and a busy account ends it early.
const stepBlocks = [4, 28, 96, 384];
const mostBlocks = 512;

/** How many events after a movement its reason and its memo can be. */
const reasonReach = 2;

/** An event's place: its block, and its number there from 1. */
export interface Place {
  height: number;
  index: number;
}

/** An entry, with its place. */
export type PlacedEntry = Entry & Place & Pick<PlacedEvent, "timeMs" | "id">;

/** One page of an account's entries, oldest first, and the blocks that it covers. */
export interface Activity {
  entries: PlacedEntry[];
  from: number;
  to: number;
  /** The page has all from its first entry's place, or from the start of its first block, to just before this. */
  end: Place;
  /** The cursor of the next page, unless there is none. A page may end inside a block. */
  older?: string;
}

/**
 * Looks back through at most 512 blocks, from just before a cursor or else from the newest. Given its last answer, it
 * reads only the blocks that are new.
 */
export async function readActivity(
  ledger: Ledger,
  account: string,
  cursor: string | undefined,
  call: Call,
  last?: Activity,
): Promise<Activity> {
  if (cursor && last) return last;
  const status = await ledger.service.getStatus({}, call);
  const newest = Number(status.height);
  const end = cursor ? parseCursor(cursor) : { height: newest + 1, index: 0 };
  const to = end.index > 1 ? end.height : end.height - 1;
  if (last && newest <= last.to) return last;
  if (last && newest - last.to <= mostBlocks) {
    const added = await entriesBetween(ledger, account, last.to + 1, end, call);
    return trimmed({ ...last, entries: [...last.entries, ...added], to, end });
  }
  const lowest = Math.max(Number(status.firstHeight), 1);
  if (Math.max(to, 1) > newest) throw new Error(`this node has no block ${Math.max(to, 1)} yet`);
  if (to < lowest)
    throw new Error(
      lowest > 1
        ? `this node lacks the blocks before ${lowest}; ask one that keeps every block`
        : "no block comes before the first",
    );
  let from = to + 1;
  let entries: PlacedEntry[] = [];
  let unread = end;
  for (const blocks of stepBlocks) {
    if (from <= lowest || entries.length > pageEntries) break;
    from = Math.max(from - blocks, lowest);
    entries = [...(await entriesBetween(ledger, account, from, unread, call)), ...entries];
    unread = { height: from, index: 0 };
  }
  // Where the node's blocks end before the ledger's do, the next page says so.
  return trimmed({ entries, from, to, end, older: from > 1 ? `${from}-0` : undefined });
}

function trimmed(activity: Activity): Activity {
  const entries = activity.entries.slice(-pageEntries);
  const [first] = entries;
  if (!first || entries.length === activity.entries.length) return activity;
  return { ...activity, entries, from: first.height, older: `${first.height}-${first.index}` };
}

function parseCursor(cursor: string): Place {
  const [, height, index] = /^(\d{1,15})-(\d{1,9})$/.exec(cursor) ?? [];
  if (!height) throw new Error("the address names no page of this list");
  return { height: Number(height), index: Number(index) };
}

function placeOf({ cursor }: Pick<PlacedEvent, "cursor">): Place {
  return { height: Number(cursor?.height), index: Number(cursor?.index) };
}

function precedes(a: Place, b: Place): boolean {
  return (a.height - b.height || a.index - b.index) < 0;
}

/** Returns the last entries from a block up to a place: one more than a page, to show whether there are more. */
async function entriesBetween(ledger: Ledger, account: string, from: number, end: Place, call: Call) {
  // A page may end between a movement and its reason.
  const reach = end.index > 1 ? { ...end, index: end.index + reasonReach } : end;
  let entries: PlacedEntry[] = [];
  for await (const events of eventsBetween(ledger, account, { height: from, index: 0 }, reach, call)) {
    for (const event of events) addEntry(entries, event, ledger.application);
    entries = entries.filter((entry) => !isFarEnd(entry)).slice(-pageEntries - 1 - reasonReach);
  }
  return entries.filter((entry) => precedes(entry, end)).slice(-pageEntries - 1);
}

/** Yields all of an account's events from one place to just before another, some at a time. */
export async function* eventsBetween(
  { id: ledgerId, service }: Ledger,
  account: string,
  start: Place,
  end: Place,
  call: Call,
): AsyncGenerator<PlacedEntry[]> {
  if (!precedes(start, end)) return;
  // The stream would go on to the newest block.
  const stopper = new AbortController();
  const options = { timeoutMs: 20_000, signal: AbortSignal.any([call.signal, stopper.signal]) };
  const index = Math.max(start.index - 1, 0);
  const after = { height: BigInt(start.height), index, ledgerId, onProvider: ledgerId === 0 };
  try {
    for await (const page of service.streamEvents({ account, after }, options)) {
      yield page.events
        .flatMap(({ event, id, timeMs, cursor }) => (event ? { event, id, timeMs, ...placeOf({ cursor }) } : []))
        .filter((entry) => precedes(entry, end));
      if (!precedes(placeOf(page), end)) return;
    }
  } finally {
    stopper.abort();
  }
  throw new Error("the node's events ended too soon");
}
