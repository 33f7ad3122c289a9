import { formatAddress, parseAddress } from "./chain/address.js";
import { decodeResult, type Event } from "./chain/result.js";
import type { Block, History } from "./history.js";
import type { Nodes } from "./nodes.js";

/** A proven event and its place. */
export interface PlacedEvent extends Event {
  /** Resumes after this event. */
  cursor: string;
  height: number;
  time: string;
  /** Absent if no transaction caused the event, as with a payout. */
  id?: string;
}

/** One block's matching events, which may be none, and the cursor that follows the block. */
export interface EventPage {
  events: PlacedEvent[];
  cursor: string;
}

/** Which events to read. */
export interface EventOptions {
  /** A cursor such as "12:3": after every earlier block, and after the first 3 events of block 12. By default the start. */
  after?: string;
  /** Only events from or to this address. */
  account?: string;
  /** Goes on with new blocks. Otherwise the pages end with the newest. */
  follow?: boolean;
  signal?: AbortSignal;
}

/** Yields a page for each block. It reads all results and filters them itself, so a node can leave none out. */
export async function* readEvents(nodes: Nodes, history: History, options: EventOptions): AsyncGenerator<EventPage> {
  const { follow = false, signal } = options;
  const account = options.account && formatAddress(parseAddress(options.account));
  let [height, passed] = parseCursor(options.after ?? "0:0");
  for (;;) {
    const blocks = await nodes.ask(async (attempt) => {
      const page = await history.blocks(attempt, height, { wait: follow });
      if (page.length > 0) return page;
      if (height <= history.highest) throw new Error(`it lacks block ${height}, which is final`);
      // A node that has been cut off looks like a ledger with no news, so the next call goes to another.
      nodes.moveOn(attempt);
      return page;
    }, signal);
    if (blocks.length === 0 && !follow) return;
    if (blocks.length === 0) await nodes.rest();
    for (const block of blocks) {
      const events = eventsOf(block).slice(passed);
      [height, passed] = [height + 1, 0];
      yield {
        events: events.filter(({ from, to }) => !account || from === account || to === account),
        cursor: `${height}:0`,
      };
    }
  }
}

function parseCursor(text: string): [height: number, index: number] {
  const [, height, index] = /^(\d{1,15}):(\d{1,10})$/.exec(text) ?? [];
  if (!height) throw new RangeError(`"${text.slice(0, 40)}" is not a cursor such as 12:3; copy one from an event`);
  return Number(height) === 0 ? [1, 0] : [Number(height), Number(index)];
}

function eventsOf({ header: { height, time, tx_count }, results }: Block): PlacedEvent[] {
  return results
    .map(decodeResult)
    .flatMap(({ id, events }, index) => events.map((event) => ({ ...(index < tx_count && { id }), ...event })))
    .map((event, index) => ({ cursor: `${height}:${index + 1}`, height, time, ...event }));
}
