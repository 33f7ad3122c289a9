import type { Entry } from "../standing/catalog.js";

/** Tells a ledger with no news from nodes that are cut off, or hold blocks back. Both give a follower empty pages. */
export class SilenceCheck {
  #isProving = false;
  #doubt: { height: number; cause: unknown } | undefined;

  constructor(
    readonly ledger: Entry,
    readonly signal?: AbortSignal,
  ) {}

  /** Is for each empty page at a height. It throws what an earlier call has found, so that no block waits for a proof. */
  check(height: number): void {
    const doubt = this.#doubt;
    this.#doubt = undefined;
    if (doubt?.height === height) throw doubt.cause;
    if (!this.#isProving) void this.#prove(height);
  }

  async #prove(height: number): Promise<void> {
    this.#isProving = true;
    try {
      // Nodes must give every block up to the one that this proves, so a success needs nothing more.
      await this.ledger.prover.standing(this.signal);
    } catch (cause) {
      this.#doubt = { height, cause };
    } finally {
      this.#isProving = false;
    }
  }
}
