import { bytesToHex } from "@noble/hashes/utils.js";
import type { Progress, Refusal } from "./api.js";
import { decodeResult } from "./chain/result.js";
import { parseTime } from "./chain/time.js";
import { maxLifetimeMs, type Transaction } from "./chain/transaction.js";
import { CheckpointTooOldError, ExpiredError, RefusedError, UndecidedError } from "./errors.js";
import type { History } from "./history.js";
import { provenResultOf } from "./messages.js";
import { type Attempt, type Nodes, waitMs } from "./nodes.js";
import { makeReceipt, type Receipt } from "./receipt.js";

/** Refusals that speak of one node or one moment, and not of the transaction. */
const passingRefusals = new Set(["pool_full", "catching_up", "expired"]);

/** One transaction on its way. It sends the same bytes to one node after another until their fate is proven. */
export class Dispatch {
  /** Whether a node took the transaction, or may have. From then on no refusal ends the dispatch. */
  #mayBeHeld = false;
  readonly #refusals = new Map<unknown, Refusal>();

  constructor(
    readonly ledger: string,
    readonly nodes: Nodes,
    readonly history: History,
    readonly tx: Transaction,
  ) {}

  /** Returns the receipt, or throws as Ledger.send describes. */
  async run(signal?: AbortSignal): Promise<Receipt> {
    const deadline =
      Math.max(Math.min(this.tx.expiryMs, Date.now() + maxLifetimeMs), Date.now()) + this.nodes.patienceMs;
    let cause: unknown;
    for (
      let tries = 1;
      Date.now() < deadline && !signal?.aborted && !(cause instanceof CheckpointTooOldError);
      tries++
    ) {
      const attempt = this.nodes.attempt(signal);
      try {
        const receipt = await this.#offer(attempt);
        if (receipt) return receipt;
      } catch (error) {
        if (error instanceof ExpiredError) throw error;
        cause = error;
        // Silence that follows a refusal does not count, or one dead node would drag every refusal out to the expiry.
        this.#mayBeHeld ||= this.#refusals.size === 0;
      }
      const [refusal] = this.#refusals.values();
      if (refusal && !this.#mayBeHeld && (this.#refusals.size > 1 || tries >= this.nodes.count)) {
        throw new RefusedError(refusal.code, refusal.detail);
      }
      this.nodes.moveOn(attempt);
      await this.nodes.pauseAfter(tries);
    }
    throw new UndecidedError(this.tx.id, signal?.reason ?? cause);
  }

  async #offer(attempt: Attempt): Promise<Receipt | undefined> {
    const progress = await attempt.service.submit({ transactions: [this.tx.bytes], waitMs }, attempt.options);
    const [refusal] = progress.refusals;
    if (!refusal) this.#mayBeHeld = true;
    else if (!passingRefusals.has(refusal.code)) this.#refusals.set(attempt.service, refusal);
    if (progress.receipts.length > 0) return this.#believe(attempt, progress);
    return progress.timeMs > this.tx.expiryMs ? this.#settle(attempt) : undefined;
  }

  async #believe(attempt: Attempt, { receipts: [group] }: Progress): Promise<Receipt> {
    const result = group?.results.map(provenResultOf).find(({ id }) => id === this.tx.id);
    if (!group || !result) throw new Error("it sent the receipt of another transaction");
    return makeReceipt(this.ledger, await this.history.believe(attempt, group.block), result);
  }

  // No node's word counts here, or one lie could make a user pay twice. This reads the results of every block that
  // could hold the transaction, up to a final one that is later than its expiry.
  async #settle(attempt: Attempt): Promise<Receipt> {
    const { id, expiryMs } = this.tx;
    let height = await this.history.firstSince(attempt, expiryMs - maxLifetimeMs);
    for (;;) {
      const blocks = await this.history.blocks(attempt, height, { wait: false });
      if (blocks.length === 0) throw new Error("it has no block that is later than the expiry");
      for (const block of blocks) {
        if (parseTime(block.header.time) > expiryMs) throw new ExpiredError(id);
        // A result starts with its transaction's id.
        const index = block.results.findIndex((result) => bytesToHex(result.subarray(0, 32)) === id);
        const found = block.results[index];
        if (found)
          return makeReceipt(this.ledger, block, { ...decodeResult(found), index, proof: block.tree.prove(index) });
      }
      height += blocks.length;
    }
  }
}
