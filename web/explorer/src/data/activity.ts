import type { PlacedEvent, Service } from "@harbor/client/api";
import type { Call } from "./poll.js";

const enoughEvents = 50;

// Nodes keep no index by account, so a search reads blocks. It widens step by step, and a busy account ends it early.
const stepBlocks = [4, 28, 96, 384];

/** An account's newest events in a range of blocks, newest first. */
export interface Activity {
  events: PlacedEvent[];
  from: number;
  to: number;
  /** Whether the range holds more than `events`. */
  cut: boolean;
  /** Whether the node has blocks before the range. */
  earlier: boolean;
}

/** Looks back through at most 512 blocks, from the one at `last` or else the newest. */
export async function readActivity(
  service: Service,
  account: string,
  last: number | undefined,
  call: Call,
): Promise<Activity> {
  const status = await service.getStatus({}, call);
  const [lowest, to] = [Math.max(Number(status.firstHeight), 1), last ?? Number(status.height)];
  let from = to + 1;
  let events: PlacedEvent[] = [];
  for (const blocks of stepBlocks) {
    if (from <= lowest || events.length >= enoughEvents) break;
    const end = from;
    from = Math.max(from - blocks, lowest);
    events = [...(await eventsBetween(service, account, from, end, call)), ...events];
  }
  const kept = events.slice(-enoughEvents).reverse();
  const cut = kept.length < events.length;
  if (cut) from = Number(kept.at(-1)?.cursor?.height);
  return { events: kept, from, to, cut, earlier: from > lowest };
}

async function eventsBetween(
  service: Service,
  account: string,
  from: number,
  end: number,
  call: Call,
): Promise<PlacedEvent[]> {
  // The stream would go on to the newest block.
  const stopper = new AbortController();
  const options = { timeoutMs: 20_000, signal: AbortSignal.any([call.signal, stopper.signal]) };
  let events: PlacedEvent[] = [];
  for await (const page of service.streamEvents({ account, after: { height: BigInt(from) } }, options)) {
    events = [...events, ...page.events.filter(({ cursor }) => Number(cursor?.height) < end)].slice(-enoughEvents - 1);
    if (Number(page.cursor?.height) >= end) break;
  }
  stopper.abort();
  return events;
}
