// A plain read of a ledger's latest header. It proves no freshness: standing/ does that.

import type { Header, SignedHeader } from "../chain/header.js";
import { isOldMs, parseTime } from "../chain/time.js";
import type { Attempt } from "../nodes/nodes.js";
import { briefly } from "../nodes/waiting.js";
import type { Source } from "./history.js";

const mostNodes = 8;

/** Is `isOldMs` for a header. */
export const looksOld = ({ time }: Header, afterMs?: number) => isOldMs(parseTime(time), afterMs);

/** Returns a header no older than any seen. If that looks old, more nodes get a moment to show a later one. */
export async function latestHeader({ nodes, history }: Source, signal?: AbortSignal): Promise<SignedHeader> {
  const lowest = history.highest;
  let best = await nodes.ask(async (attempt) => {
    const signed = await history.header(attempt, 0);
    if (signed.header.height < lowest) throw new Error(`it is behind height ${lowest}`);
    return signed;
  }, signal);
  let answers = 0;
  const askForLater = async (attempt: Attempt) => {
    const { block } = await attempt.service.getHeader({}, attempt.options);
    if (Number(block?.header?.height) > best.header.height) {
      const signed = await history.believe(attempt, block);
      if (signed.header.height > best.header.height) best = signed;
    }
    if (looksOld(best.header) && ++answers < mostNodes) throw new Error("it has no recent block");
  };
  if (looksOld(best.header)) await briefly((brief) => nodes.askOnce(askForLater, brief), signal);
  return best;
}
