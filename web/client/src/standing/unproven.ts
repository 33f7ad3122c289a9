// All that serves nodes of release 0.3.0, which cannot prove a standing. It can go once no ledger is on rules 4.

import { Code, ConnectError } from "@connectrpc/connect";
import type { SignedHeader } from "../chain/header.js";
import { UnreachableError } from "../errors.js";
import type { Newest } from "../light/standing.js";
import type { Attempt, Pace } from "../nodes/nodes.js";
import { briefly, scoped } from "../nodes/waiting.js";
import type { Source } from "../verify/history.js";
import { looksOld } from "../verify/latest.js";
import { provenRules } from "../verify/state.js";

/** How long the other nodes get to give a proof, once over a third of all have given their word. */
const proofAwaitedMs = 3000;

/**
 * Is Nodes.ask for a proof of standing. If none comes, and the ledger is not known to be on rules 5, it takes the
 * highest block at which an old node answers a query. An honest one answers only while it is current.
 */
export function askOldNodesToo(
  { id, nodes, history }: Source,
  prove: (attempt: Attempt) => Promise<Newest>,
  signal: AbortSignal | undefined,
  pace: Pace,
): Promise<Newest> {
  const [failed, heard] = [new Set<unknown>(), new Set<unknown>()];
  let floor: Promise<number> | undefined;
  let word: SignedHeader | undefined;
  let timer: ReturnType<typeof setTimeout> | undefined;
  return scoped(async (within, stop) => {
    // A liar could replay a state from before the upgrade, so no word counts below a height that the provider shows.
    const findFloor = async () => {
      let height = id === 0 ? history.trust.checkpoint.provider_height : 0;
      await briefly(async (brief) => {
        height = (await history.guarantor?.tipOf(id, brief))?.height ?? height;
      }, within);
      return Math.max(height, history.highest);
    };
    const takeWord = async (attempt: Attempt) => {
      floor ??= findFloor();
      const { signed } = await history.state(attempt, "supply", {}, await floor);
      if (history.rules >= provenRules) return;
      if (signed.header.height > (word?.header.height ?? 0)) word = signed;
      if (3 * heard.add(attempt.service).size > nodes.count && !within.aborted)
        timer ??= setTimeout(stop, proofAwaitedMs);
    };
    const proveOrTakeWord = (attempt: Attempt) =>
      prove(attempt).catch(async (error: unknown) => {
        if (error instanceof ConnectError && error.code === Code.Unimplemented) await takeWord(attempt).catch(() => {});
        if (failed.add(attempt.service).size >= nodes.count && word) stop();
        throw error;
      });
    try {
      return await nodes.ask(proveOrTakeWord, within, pace);
    } catch (error) {
      if (signal?.aborted || !word || history.rules >= provenRules) throw error;
      const { header, certificate } = word;
      return { standing: { state: "unproven", height: header.height, hash: certificate.block }, header };
    } finally {
      clearTimeout(timer);
    }
  }, signal);
}

/** A provider's old block could show a paid set as liable, and so let a forgery pass. That is too much to take on a word. */
export function refuseOldWord({ standing, header }: Newest): void {
  if (standing.state === "unproven" && looksOld(header, 60_000)) {
    throw new UnreachableError("no node of the provider proves its standing, or shows a block of the last minute");
  }
}
