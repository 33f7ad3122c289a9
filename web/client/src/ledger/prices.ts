// What a transaction offers. One that offers too little is never saved, so no node's word should decide that.

import { readProgress, readStateTerms } from "../chain/consumer.gen.js";
import { readLedger } from "../chain/provider.gen.js";
import type { Draft } from "../chain/transaction.js";
import type { Attempt } from "../nodes/nodes.js";
import { briefly } from "../nodes/waiting.js";
import type { Source } from "../verify/history.js";
import { required } from "../verify/messages.js";

/** From this version of Harbor's rules on, every node of a consumer proves the price of state. */
const pricedRules = 6;

interface Prices {
  fee: bigint;
  statePrice: bigint;
}

/** Returns those prices that a node proves within a moment. None can before the ledger's first block. */
export async function provePrices({ id, nodes, history }: Source, signal?: AbortSignal): Promise<Partial<Prices>> {
  const ofProvider = async (attempt: Attempt) => {
    const state = await history.state(attempt, "ledger-detail", {}, history.highest);
    const fee = required(state.get("a/ledger", 0, readLedger), "fee").Terms.Fee;
    return { fee, statePrice: state.get("a/state-terms", 0, readStateTerms)?.Price ?? 0n };
  };
  const ofConsumer = async (attempt: Attempt) => {
    const state = await history.state(attempt, "supply", {}, history.highest);
    const fee = required(state.get("c/progress", undefined, readProgress), "fee").Terms.Fee;
    if (state.rules < pricedRules) return { fee };
    return { fee, statePrice: state.get("c/state-terms", undefined, readStateTerms)?.Price ?? 0n };
  };
  let proven: Partial<Prices> | undefined;
  // A node that keeps sending holds off the others, and would then be taken at its word.
  for (const way of ["askOnce", "askAll"] as const) {
    await briefly(async (brief) => {
      proven ??= await nodes[way](id === 0 ? ofProvider : ofConsumer, brief);
    }, signal);
  }
  return proven ?? {};
}

/** The fee, and the price of the state that a draft is likely to add: 32 times its operations' bytes, and 4 KiB for each. */
export function likelyCost({ fee, statePrice }: Prices, draft: Draft): number {
  const growth = draft.operations.reduce((sum, { body }) => sum + 4096 + 32 * body.length, 0);
  return Math.min(Number(fee) + Math.floor(growth / 1024) * Number(statePrice), Number.MAX_SAFE_INTEGER);
}
