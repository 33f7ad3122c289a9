/** No node gave an answer that verified in time. `cause` is the last failure. */
export class UnreachableError extends Error {
  override readonly name = "UnreachableError";
}

/** The profile's checkpoint is older than its `trust_for`. */
export class CheckpointTooOldError extends Error {
  override readonly name = "CheckpointTooOldError";

  constructor() {
    super("the profile's checkpoint is too old to trust; get a newer one from a source that you trust");
  }
}

/** A proven and final no: the transaction is in no block, and none can hold it any more. */
export class ExpiredError extends Error {
  override readonly name = "ExpiredError";

  /** That is just as true of a transaction whose predecessor expired, so its error counts as both kinds. */
  static override [Symbol.hasInstance](error: unknown): boolean {
    return error instanceof AfterFailedError ? error.expired : Error[Symbol.hasInstance].call(ExpiredError, error);
  }

  constructor(readonly id: string) {
    super(`transaction ${id} expired without being saved; it is safe to sign a new one`);
  }
}

/** A proven and final no: the transaction's predecessor did not succeed, so its operations can never take effect. */
export class AfterFailedError extends Error {
  override readonly name = "AfterFailedError";

  constructor(
    readonly id: string,
    /** Whether the predecessor expired. Then no block can record this one, not even as failed. */
    readonly expired = false,
  ) {
    // An id names no ledger, so a predecessor that this one lacks may be saved on another.
    const [fate, caution] = expired
      ? ["is in no block of this ledger and its time has passed", ", but another ledger may have the predecessor"]
      : ["failed", ", unless the predecessor failed as already_done"];
    super(
      `transaction ${id} can never take effect, because its predecessor ${fate}; it is safe to sign a new one${caution}`,
    );
  }
}

/** A proven and final no: the transaction succeeded, but the provider has ended its ledger at an earlier block. */
export class UndoneError extends Error {
  override readonly name = "UndoneError";

  constructor(
    readonly id: string,
    /** The id of the ledger that took over, if one has. */
    readonly successor?: number,
  ) {
    const cause = successor ? `ledger ${successor} took over from` : "its ledger was ended at";
    super(
      `transaction ${id} was undone, since ${cause} an earlier block; it is safe to sign a new one on the successor`,
    );
  }
}

/**
 * A proven and final no: validators have ended the ledger, and no block up to that end holds the transaction. A block
 * that they gave up may have held it, and no node in reach shows whether one did.
 */
export class VoidError extends Error {
  override readonly name = "VoidError";

  constructor(readonly id: string) {
    super(
      `transaction ${id} is void: validators ended its ledger without it, so no receipt of it counts; ` +
        "it is safe to sign a new one on the successor",
    );
  }
}

/** Nodes would not take the transaction: two said so, if two work. That is not proven. */
export class RefusedError extends Error {
  override readonly name = "RefusedError";

  constructor(
    readonly code: string,
    detail: string,
  ) {
    super(`the transaction was refused (${code}): ${detail}`);
  }
}

/** The client gave up on a transaction that may yet be saved, or may have been. */
export class UndecidedError extends Error {
  override readonly name = "UndecidedError";

  constructor(
    readonly id: string,
    cause: unknown,
    advice = "send the same bytes again before you sign a new one",
  ) {
    super(`the fate of transaction ${id} is not known; ${advice}`, { cause });
  }
}

/** A query's own refusal, such as `not_found`, on one node's word. */
export class QueryError extends Error {
  override readonly name = "QueryError";

  constructor(
    readonly code: string,
    detail: string,
  ) {
    super(detail);
  }
}
