// Reads events block by block, and goes on with the successor of a ledger that has been taken over.

import { Code, ConnectError, type Service } from "./api.js";
import { formatAddress, parseAddress } from "./chain/address.js";
import { isFollowed } from "./ending.js";
import { UnreachableError } from "./errors.js";
import type { Block } from "./history.js";
import type { Lineage, Takeover } from "./lineage.js";
import { askUnlessLive, findState, isLive, NamePassedError, newestOf, opinions, type Source } from "./newest.js";
import { type Attempt, waitMs } from "./nodes.js";
import { cursorAt, type PlacedEvent, placeEvents } from "./placed.js";

/** An UnreachableError that no wait will mend, since every node has pruned the block. */
class PrunedError extends UnreachableError {}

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
  /** Goes on with new blocks, and waits through outages. Otherwise the pages end with the newest. */
  follow?: boolean;
  /** Is told why a follower waits, each time that no node has served it. It may throw to end the pages. */
  waiting?: (cause: UnreachableError) => void;
  signal?: AbortSignal;
}

/** How a caller came by a ledger. */
interface Opening {
  byName: boolean;
  confirmName: (signal?: AbortSignal) => Promise<void>;
}

/** Yields a page for each block. It reads all results and filters them itself, so a node can leave none out. */
export async function* readEvents(
  asked: Source,
  lineage: Lineage,
  options: EventOptions,
  { byName, confirmName }: Opening,
): AsyncGenerator<EventPage> {
  const { follow = false, signal } = options;
  const followedName = follow && byName ? asked.name : undefined;
  const account = options.account === undefined ? undefined : formatAddress(parseAddress(options.account));
  const endure = async <T>(step: () => Promise<T>): Promise<T> => {
    for (;;) {
      try {
        return await step();
      } catch (error) {
        if (!follow || !(error instanceof UnreachableError) || error instanceof PrunedError) throw error;
        options.waiting?.(error);
        await asked.nodes.rest();
        signal?.throwIfAborted();
      }
    }
  };
  /** Nothing has been read yet, so a name means its holder, as if the nodes had answered at first. */
  const findHolder = async () => {
    try {
      await confirmName(signal);
      return asked;
    } catch (error) {
      if (error instanceof NamePassedError) return lineage.sourceOf(error.holder, signal);
      throw error;
    }
  };
  const first = options.after?.includes("@") ? asked : await endure(findHolder);
  let { source, height, passed } = await endure(() => startOf(first, lineage, options));
  let takeover = await endure(() => findTakeover(source, lineage, followedName, signal));
  /** How often all nodes were asked since the ledger showed no recent block, and the highest height at the last time. */
  let [surveys, surveyed] = [0, 0];

  /** Returns nothing if what it read must be judged again, by a takeover that has come to light. */
  const readPage = async (last: number): Promise<Block[] | undefined> => {
    if (takeover) return height <= last ? nextBlocks(source, height, takeover, options) : [];
    const page = nextBlocks(source, height, undefined, options);
    // Its nodes may be gone because a successor has its place.
    await page.catch((error: unknown) => {
      if (!(error instanceof UnreachableError)) throw error;
    });
    // This comes between reading and yielding, since a slow caller may have let a takeover pass.
    takeover = await findTakeover(source, lineage, followedName, signal);
    return takeover ? undefined : page;
  };

  for (;;) {
    const last = takeover?.lastHeight ?? Number.POSITIVE_INFINITY;
    if (takeover && height > last + Number(passed === 0)) {
      throw new RangeError(
        `the cursor is past block ${last}, from which ledger ${takeover.successor} took over ledger ${source.id}, so ` +
          `what followed was undone; settle that, and go on from ${cursorAt(takeover.successor, 0)}`,
      );
    }
    const blocks = await endure(() => readPage(last));
    if (!blocks) continue;
    for (const block of blocks.slice(0, last - height + 1)) {
      const events = await endure(() => placeEvents(source, lineage, block, { passed, account, signal }));
      [height, passed] = [height + 1, 0];
      yield { events, cursor: cursorAt(source.id, height) };
    }
    if (blocks.length > 0) {
      if (!follow && !takeover && height > surveyed && (await findState(source, signal)) !== "live") {
        // A survey may have heard only a node that lags, so the last one is made once the reader has caught up.
        if (surveys >= 2 && (await hasRunOn(source, lineage, surveyed, signal))) return;
        [surveys, surveyed] = [surveys + 1, await surveyHeights(source, signal)];
      }
      continue;
    }

    if (takeover) {
      const { successor, lastHeight } = takeover;
      if (lastHeight === undefined && height > 1) {
        await endure(() => seekLaterBlock(source, signal));
        if (height <= source.history.highest) continue;
      }
      [source, height, passed] = [await endure(() => lineage.sourceOf(successor, signal)), 1, 0];
      [surveys, surveyed] = [0, 0];
      // With this cursor the caller never again needs the predecessor, whose nodes will not run for ever.
      yield { events: [], cursor: cursorAt(source.id, height) };
      takeover = await endure(() => findTakeover(source, lineage, followedName, signal));
    } else if (follow) await source.nodes.rest();
    else if (await isAtEnd(source, height, signal)) return;
  }
}

/** Returns the highest height that is proven once every node has been asked. It throws if none shows its newest block. */
async function surveyHeights(source: Source, signal?: AbortSignal): Promise<number> {
  const { nodes, history } = source;
  await newestOf(source, signal);
  await nodes.survey(async (attempt) => {
    const { block } = await attempt.service.getHeader({}, attempt.options);
    if (Number(block?.header?.height) > history.highest) await history.believe(attempt, block);
  }, signal);
  return history.highest;
}

/**
 * Reports whether a ledger has made blocks since a survey. To a wrong clock it seems stopped, and the search for its
 * last block would never end. A retired ledger's later blocks are only those that the survey could not verify.
 */
async function hasRunOn(source: Source, lineage: Lineage, surveyed: number, signal?: AbortSignal): Promise<boolean> {
  if (source.history.highest <= surveyed) return false;
  if (source.id === 0) return true;
  return (await askUnlessLive(source, (either) => lineage.endOf(source, either), signal))?.reached === undefined;
}

/** Reports whether a height is the next to come. One node's empty page does not show that. */
async function isAtEnd(source: Source, height: number, signal?: AbortSignal): Promise<boolean> {
  const { history, name } = source;
  const isPast = () => height > history.highest + 1;
  if (isPast() || (await findState(source, signal)) !== "live") await newestOf(source, signal, height - 1);
  if (isPast()) {
    throw new RangeError(
      `the cursor is past the newest block of ${name}, ${history.highest}; check that it is this ledger's`,
    );
  }
  if (height > history.highest && history.highest > 0 && source.id !== 0 && !isLive(source))
    await seekLaterBlock(source, signal);
  return height > history.highest;
}

/** Verifies a stopped ledger's block after the newest known, or throws, if any node has one. The others would hide it. */
async function seekLaterBlock(source: Source, signal?: AbortSignal): Promise<void> {
  const { header } = await newestOf(source, signal);
  if (!(await isFollowed(source, header, signal))) return;
  await source.nodes.ask((attempt) => source.history.header(attempt, header.height + 1), signal);
}

async function nextBlocks(
  { name, nodes, history }: Source,
  height: number,
  takeover: Takeover | undefined,
  { follow = false, signal }: EventOptions,
): Promise<Block[]> {
  const wait = follow && !takeover;
  const pruned = new Set<Service>();
  let emptyAnswers = 0;
  const read = async (attempt: Attempt) => {
    const page = await history.blocks(attempt, height, { wait }).catch((error: unknown) => {
      if (error instanceof ConnectError && error.code === Code.OutOfRange) pruned.add(attempt.service);
      throw error;
    });
    if (page.length === 0 && height <= Math.max(history.highest, takeover?.lastHeight ?? 0))
      throw new Error(`it lacks block ${height}, which is final`);
    // Nothing says where this ledger ended, and a single node may hold its last block.
    if (page.length === 0 && takeover && ++emptyAnswers < Math.min(nodes.count, opinions))
      throw new Error(`it has no block ${height}`);
    return { page, attempt };
  };
  try {
    const { page, attempt } = await nodes.ask(read, signal, wait ? waitMs : 0);
    // A node that has been cut off looks like a ledger with no news, so the next call goes to another.
    if (page.length === 0) nodes.moveOn(attempt);
    return page;
  } catch (cause) {
    if (!(cause instanceof UnreachableError) || pruned.size < nodes.count) throw cause;
    throw new PrunedError(`no node of ${name} keeps block ${height}: ${cause.message}`, { cause });
  }
}

/**
 * Asks the provider about a ledger that has no recent block. Its silence is an error: a takeover may have undone the
 * ledger's last blocks, and more events may be on the successor.
 */
async function findTakeover(
  source: Source,
  lineage: Lineage,
  followedName: string | undefined,
  signal?: AbortSignal,
): Promise<Takeover | undefined> {
  const { id, name } = source;
  if (id === 0) return undefined;
  await lineage.lookForSuccessor(source, signal);
  if ((await findState(source, signal)) === "live") return undefined;
  const relatives = await askUnlessLive(source, (either) => lineage.relativesOf(source, either), signal);
  if (!relatives) return undefined;
  const { takeover, namesakes } = relatives;
  const [heir = 0] = namesakes;
  if (takeover || name !== followedName || heir < id) return takeover;
  throw new Error(
    `ledger ${id} is retired, and the name ${name} has passed to ledger ${heir}, which has another currency`,
  );
}

/** Returns the ledger that a cursor is on, and its place there. */
async function startOf(asked: Source, lineage: Lineage, { after = "0:0", signal }: EventOptions) {
  const parts = /^(\d{1,15}):(\d{1,10})(?:@(\d{1,10}))?$/.exec(after) ?? [];
  const [, height, index, id] = parts.map((part?: string) => (part === undefined ? undefined : Number(part)));
  if (height === undefined || index === undefined) {
    throw new RangeError(`"${after.slice(0, 40)}" is not a cursor such as 12:3@2; copy one from an event`);
  }
  const source = id !== undefined && id !== asked.id ? await lineage.sourceOf(id, signal) : asked;
  if (source !== asked && (await lineage.currencyOf(source, signal)) !== (await lineage.currencyOf(asked, signal))) {
    throw new RangeError(`cursor ${after} is from ledger ${id}, which has another currency than ledger ${asked.id}`);
  }
  // Release 0.2.0 wrote the provider's cursors without an id, and nothing else tells them from a consumer's.
  if (id === undefined && asked.id !== 0 && (height > 1 || index > 0)) {
    throw new RangeError(
      `cursor ${after} has no ledger's id, so it may be the provider's; ` +
        `add the id of the ledger that it is from, as in ${after}@${asked.id}`,
    );
  }
  return { source, height: Math.max(height, 1), passed: height > 0 ? index : 0 };
}
