import type { PlacedEvent, Service } from "@harbor/client/api";
import type { Call } from "./poll.js";

const enoughEvents = 50;

// Nodes keep no index by account, so a search reads blocks. It widens step by step, and a busy account ends it early.
const stepBlocks = [4, 28, 96, 384];

/** An event's place: its block, and its number there from 1. */
export interface Place {
  height: number;
  index: number;
}

/** One page of an account's events, newest first, and the blocks that it covers. */
export interface Activity {
  events: PlacedEvent[];
  from: number;
  to: number;
  /** What the next page comes before, unless there is none. A page may end inside a block. */
  older?: Place;
}

/** Looks back through at most 512 blocks, from just before a place or else from the newest. */
export async function readActivity(
  service: Service,
  account: string,
  before: Place | undefined,
  call: Call,
): Promise<Activity> {
  const status = await service.getStatus({}, call);
  const lowest = Math.max(Number(status.firstHeight), 1);
  let end = before ?? { height: Number(status.height) + 1, index: 0 };
  const to = end.index > 1 ? end.height : end.height - 1;
  let from = to + 1;
  let events: PlacedEvent[] = [];
  for (const blocks of stepBlocks) {
    if (from <= lowest || events.length > enoughEvents) break;
    from = Math.max(from - blocks, lowest);
    events = [...(await eventsBetween(service, account, from, end, call)), ...events];
    end = { height: from, index: 0 };
  }
  const kept = events.slice(-enoughEvents);
  if (kept.length < events.length) end = placeOf(kept[0]);
  const older = end.index > 0 || end.height > lowest ? end : undefined;
  return { events: kept.reverse(), from: end.height, to, older };
}

function placeOf(placed?: Pick<PlacedEvent, "cursor">): Place {
  return { height: Number(placed?.cursor?.height), index: Number(placed?.cursor?.index) };
}

function precedes(a: Place, b: Place): boolean {
  return (a.height - b.height || a.index - b.index) < 0;
}

/** Returns the last events from a block up to a place: one more than a page, to show whether there are more. */
async function eventsBetween(
  service: Service,
  account: string,
  from: number,
  end: Place,
  call: Call,
): Promise<PlacedEvent[]> {
  // The stream would go on to the newest block.
  const stopper = new AbortController();
  const options = { timeoutMs: 20_000, signal: AbortSignal.any([call.signal, stopper.signal]) };
  let events: PlacedEvent[] = [];
  for await (const page of service.streamEvents({ account, after: { height: BigInt(from) } }, options)) {
    events = [...events, ...page.events.filter((event) => precedes(placeOf(event), end))].slice(-enoughEvents - 1);
    if (!precedes(placeOf(page), end)) break;
  }
  stopper.abort();
  return events;
}
