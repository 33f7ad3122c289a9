// Finds a ledger's newest block. A node that is cut off looks like a ledger with no news, so an old block needs more opinions.

import type { SignedHeader } from "./chain/header.js";
import { parseTime } from "./chain/time.js";
import { UnreachableError } from "./errors.js";
import type { History } from "./history.js";
import type { Attempt, Nodes } from "./nodes.js";

/** A ledger with a block this recent has not been retired, exported and launched again since. */
export const liveMs = 5000;

/** How long a running ledger may show no new block, since a network's block interval may be 10 s. */
const dueMs = 10_000 + liveMs;

/** How long a look-up gets that has another way to go on. Its failure proves nothing. */
const briefMs = 2000;

/** The most nodes that are asked about what none can prove, such as that there is no later block. */
export const opinions = 8;

/** Where one ledger is read. */
export interface Source {
  id: number;
  name: string;
  nodes: Nodes;
  history: History;
}

/** Is why a ledger that was opened by a remembered name cannot be read. */
export class NamePassedError extends Error {
  readonly holder: number;

  constructor({ id, name }: Source, holder: number) {
    super(`the name ${name} has passed from ledger ${id} to ledger ${holder}; ask for it again`);
    this.holder = holder;
  }
}

/** Runs a look-up with a short deadline, and gives nothing if it fails. It throws only if the caller aborts. */
export async function briefly<T>(
  lookUp: (signal: AbortSignal) => Promise<T>,
  signal?: AbortSignal,
): Promise<T | undefined> {
  const stopper = new AbortController();
  const timer = setTimeout(() => stopper.abort(), briefMs);
  try {
    return await lookUp(signal ? AbortSignal.any([stopper.signal, signal]) : stopper.signal);
  } catch {
    signal?.throwIfAborted();
    return undefined;
  } finally {
    clearTimeout(timer);
  }
}

/** Refuses a block from the future too, which only shows that this machine's clock is slow. */
export function isRecent(time: string): boolean {
  return Math.abs(Date.now() - parseTime(time)) < liveMs;
}

/** Reports whether a recent block has been verified, and no successor. */
export function isLive({ history: { seen, isTakenOver } }: Source): boolean {
  return seen.time !== undefined && isRecent(seen.time) && !isTakenOver;
}

/** Returns a header no older than any seen. If it is not recent, or is below `expected`, more nodes are asked. */
export async function newestOf(source: Source, signal?: AbortSignal, expected = 0): Promise<SignedHeader> {
  const { nodes, history } = source;
  const lowest = history.highest;
  let best = await nodes.ask(async (attempt) => {
    const signed = await history.header(attempt, 0);
    if (signed.header.height < lowest) throw new Error(`it is behind height ${lowest}`);
    return signed;
  }, signal);
  const isGood = () => isLive(source) && best.header.height >= expected;
  let answers = 0;
  const askForNewer = async (attempt: Attempt) => {
    const { block } = await attempt.service.getHeader({}, attempt.options);
    if (Number(block?.header?.height) > best.header.height) {
      const signed = await history.believe(attempt, block);
      if (signed.header.height > best.header.height) best = signed;
    }
    if (!isGood() && ++answers < opinions) throw new Error("it has no recent block");
  };
  if (!isGood()) await briefly((brief) => nodes.askOnce(askForNewer, brief), signal);
  return best;
}

/** Looks briefly for a recent block. A ledger that has one has kept its name, and has no successor. */
export async function findState(source: Source, signal?: AbortSignal): Promise<"live" | "stopped" | "unreachable"> {
  if (isLive(source)) return "live";
  let isHeard = false;
  const askForRecent = async (attempt: Attempt) => {
    await source.history.header(attempt, 0);
    isHeard = true;
    if (!isLive(source)) await newestOf(source, attempt.options.signal);
  };
  await briefly((brief) => source.nodes.askOnce(askForRecent, brief), signal);
  return isLive(source) ? "live" : isHeard ? "stopped" : "unreachable";
}

/**
 * Waits for the ledger's next block for as long as one may still be due. A "later" block is all that a wrong clock
 * lets a running ledger show, but a node could also feign it with a stopped one's last blocks.
 */
async function watch(source: Source, signal: AbortSignal): Promise<"recent" | "later" | undefined> {
  const { history, nodes } = source;
  let first: number | undefined;
  for (const began = performance.now(); performance.now() - began < dueMs; ) {
    const { time } = history.seen;
    if (time === undefined || Date.now() - parseTime(time) > dueMs || history.isTakenOver) break;
    await nodes.rest();
    signal.throwIfAborted();
    const state = await findState(source, signal);
    if (state === "live") return "recent";
    if (state === "unreachable") continue;
    first ??= history.highest;
    if (history.highest > first) return "later";
  }
  return undefined;
}

/**
 * Asks the provider about a ledger that shows no recent block. It gives nothing if the ledger's next block comes first.
 * One that is not recent counts only if the provider is silent.
 */
export async function askUnlessLive<T>(
  source: Source,
  askProvider: (signal: AbortSignal) => Promise<T>,
  signal?: AbortSignal,
): Promise<T | undefined> {
  const stopper = new AbortController();
  const either = signal ? AbortSignal.any([stopper.signal, signal]) : stopper.signal;
  const watched = watch(source, either).catch(() => undefined);
  void watched.then((sign) => sign === "recent" && stopper.abort());
  try {
    return await askProvider(either);
  } catch (error) {
    if ((stopper.signal.aborted || error instanceof UnreachableError) && (await watched)) return undefined;
    signal?.throwIfAborted();
    throw error;
  } finally {
    stopper.abort();
  }
}
