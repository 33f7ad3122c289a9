import { decodeResult, type Event, encodeResult } from "../chain/result.js";
import type { Transaction } from "../chain/transaction.js";
import { checkServes } from "../nodes/nodes.js";
import type { Source } from "../verify/history.js";
import { required } from "../verify/messages.js";

/** One node's word on what a transaction would do, if it came first in the block after `height`. */
export interface Preview {
  /** These differ from a receipt's, so that nobody takes one for the other. */
  status: "would_succeed" | "would_fail" | "would_be_refused";
  /** The code that its receipt or its refusal would have. `message` explains that, in the application's own words. */
  failure?: string;
  message?: string;
  events: Event[];
  /** All that would be charged, with the price of state. */
  fee: number;
  /** Out of the 4,000 units that one transaction may use. */
  work: number;
  height: number;
}

/** Asks a node about a transaction that has no signature. */
export function fetchPreview({ nodes, history }: Source, tx: Transaction, signal?: AbortSignal): Promise<Preview> {
  const request = { transaction: tx.bytes, minHeight: BigInt(history.highest) };
  return nodes.ask<Preview>(async (attempt) => {
    // An answer does not say whose it is.
    const [answer] = await Promise.all([
      attempt.service.simulate(request, attempt.options),
      checkServes(attempt, history.domain),
    ]);
    const { refusal, message } = answer;
    const sums = { fee: Number(answer.fee), work: Number(answer.work), height: Number(answer.height) };
    if (refusal) return { status: "would_be_refused", failure: refusal, message, events: [], ...sums };
    const result = required(answer.result, "result");
    const given = { ...result, events: result.events.map((event) => ({ ...event, amount: Number(event.amount) })) };
    // This gives the events the form that they have in a receipt.
    const { failure, events } = decodeResult(encodeResult(given));
    return { status: failure ? "would_fail" : "would_succeed", ...(failure && { failure, message }), events, ...sums };
  }, signal);
}
