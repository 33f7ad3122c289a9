// Reads events block by block, and goes on with the successor of a ledger that has been taken over.

import { formatAddress, parseAddress } from "./chain/address.js";
import { parseTime } from "./chain/time.js";
import { UnreachableError } from "./errors.js";
import type { Block } from "./history.js";
import { briefMs, type Lineage, type Source, type Takeover } from "./lineage.js";
import { cursorAt, type PlacedEvent, placeEvents } from "./placed.js";

/** A ledger with a block this recent has not been retired, exported and launched again since. */
const liveMs = 5000;

/** One block's matching events, which may be none, and the cursor that follows the block. */
export interface EventPage {
  events: PlacedEvent[];
  cursor: string;
}

/** Which events to read. */
export interface EventOptions {
  /**
   * A cursor such as "12:3@2": on ledger 2, after every earlier block, and after the first 3 events of block 12. By
   * default the start. It may be that of any ledger of the same line.
   */
  after?: string;
  /** Only events from or to this address. */
  account?: string;
  /** Goes on with new blocks. Otherwise the pages end with the newest. */
  follow?: boolean;
  signal?: AbortSignal;
}

/** Yields a page for each block. It reads all results and filters them itself, so a node can leave none out. */
export async function* readEvents(asked: Source, lineage: Lineage, options: EventOptions): AsyncGenerator<EventPage> {
  const { follow = false, signal } = options;
  const account = options.account && formatAddress(parseAddress(options.account));
  let { source, height, passed } = await startOf(asked, lineage, options);
  let takeover = await findTakeover(source, lineage, options);
  for (;;) {
    const last = takeover?.lastHeight ?? Number.POSITIVE_INFINITY;
    if (takeover && height > last + Number(passed === 0)) {
      throw new RangeError(
        `the cursor is past block ${last}, from which ledger ${takeover.successor} took over ledger ${source.id}, so ` +
          `what followed was undone; settle that, and go on from ${cursorAt(takeover.successor, 0)}`,
      );
    }
    let blocks: Block[] = [];
    try {
      if (height <= last) blocks = await nextBlocks(source, height, takeover, options);
    } catch (error) {
      // Its nodes may be gone because a successor has its place.
      if (takeover || !(error instanceof UnreachableError)) throw error;
      takeover = await findTakeover(source, lineage, options);
      if (takeover) continue;
      throw error;
    }
    for (const block of blocks.slice(0, last - height + 1)) {
      const events = await placeEvents(source, lineage, block, { passed, account, signal });
      [height, passed] = [height + 1, 0];
      yield { events, cursor: cursorAt(source.id, height) };
    }
    if (blocks.length > 0) continue;

    if (takeover) {
      [source, height, passed] = [await lineage.sourceOf(takeover.successor, signal), 1, 0];
      // With this cursor the caller never again needs the predecessor, whose nodes will not run for ever.
      yield { events: [], cursor: cursorAt(source.id, height) };
      takeover = await findTakeover(source, lineage, options);
      continue;
    }
    takeover = await findTakeover(source, lineage, options);
    if (!takeover && !follow) return;
    if (!takeover) await source.nodes.rest();
  }
}

function nextBlocks(
  { nodes, history }: Source,
  height: number,
  takeover: Takeover | undefined,
  { follow = false, signal }: EventOptions,
): Promise<Block[]> {
  let emptyAnswers = 0;
  return nodes.ask(async (attempt) => {
    const page = await history.blocks(attempt, height, { wait: follow && !takeover });
    if (page.length > 0) return page;
    if (height <= Math.max(history.highest, takeover?.lastHeight ?? 0))
      throw new Error(`it lacks block ${height}, which is final`);
    // Nothing says where this ledger ended, and a single node may hold its last block.
    if (takeover && ++emptyAnswers < Math.min(nodes.count, 8)) throw new Error(`it has no block ${height}`);
    // A node that has been cut off looks like a ledger with no news, so the next call goes to another.
    nodes.moveOn(attempt);
    return page;
  }, signal);
}

/** Asks about a ledger that has fallen silent. If the provider is silent too, the reader stays where it is and loses nothing. */
async function findTakeover(
  source: Source,
  lineage: Lineage,
  { follow, signal }: EventOptions,
): Promise<Takeover | undefined> {
  const { id, name, history } = source;
  const { time } = history.seen;
  if (id === 0 || (time && Date.now() - parseTime(time) < liveMs)) return undefined;
  const brief = AbortSignal.any([AbortSignal.timeout(briefMs), ...(signal ? [signal] : [])]);
  const heirToName = ([newest]: { id: number }[]) => (follow && newest && newest.id > id ? newest.id : undefined);
  const hint = await lineage.hint(id, brief).catch(() => undefined);
  if (!hint || !(hint.successor || heirToName(hint.namesakes))) return undefined;
  const { takeover, namesakes } = await lineage.relativesOf(source, signal);
  const heir = heirToName(namesakes);
  if (takeover || !heir) return takeover;
  throw new Error(
    `ledger ${id} is retired, and the name ${name} has passed to ledger ${heir}, which has another currency`,
  );
}

/** Returns the ledger that a cursor is on, and its place there. */
async function startOf(asked: Source, lineage: Lineage, { after = "0:0", signal }: EventOptions) {
  const [, height, index, id] = (/^(\d{1,15}):(\d{1,10})(?:@(\d{1,10}))?$/.exec(after) ?? []).map(Number);
  if (height === undefined || index === undefined) {
    throw new RangeError(`"${after.slice(0, 40)}" is not a cursor such as 12:3@2; copy one from an event`);
  }
  const source = id && id !== asked.id ? await lineage.sourceOf(id, signal) : asked;
  if (source !== asked && (await lineage.currencyOf(source, signal)) !== (await lineage.currencyOf(asked, signal))) {
    throw new RangeError(`cursor ${after} is from ledger ${id}, which has another currency than ledger ${asked.id}`);
  }
  if (!id && height > 0) await checkNameIsItsOwn(asked, lineage, after, signal);
  return { source, height: Math.max(height, 1), passed: height > 0 ? index : 0 };
}

/** Refuses a cursor without an id if it could be that of an earlier ledger of the name. */
async function checkNameIsItsOwn(source: Source, lineage: Lineage, cursor: string, signal?: AbortSignal) {
  const { id, name, nodes } = source;
  const { genesis } = await nodes.ask(({ service, options }) => service.getGenesis({}, options), signal);
  // A founding ledger is the first of its name, and so can be read while the provider is down.
  if (!genesis?.providerHeight) return;
  const earlier = (await lineage.relativesOf(source, signal)).namesakes.find((other) => other.id < id);
  if (!earlier) return;
  throw new RangeError(
    `cursor ${cursor} has no ledger's id, and ledgers ${earlier.id} and ${id} have both had the name ${name}; ` +
      `add the id of the one that it is from, as in ${cursor}@${earlier.id}`,
  );
}
