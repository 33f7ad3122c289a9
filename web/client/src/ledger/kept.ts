// Whether a saved transaction still counts, and whether one that is not saved can still be.

import { parseTime } from "../chain/time.js";
import { maxLifetimeMs } from "../chain/transaction.js";
import { UndoneError } from "../errors.js";
import type { Receipt } from "../light/receipt.js";
import type { Fate } from "../standing/fate.js";
import type { Provider } from "../standing/provider.js";

/** Throws if a success is in a block past its ledger's end. */
export function checkKept({ id, status, height }: Receipt, { end, successor }: Fate): void {
  if (status === "succeeded" && end && height > end.height) throw new UndoneError(id, successor);
}

/** How far a retired ledger is searched for a transaction whose time has passed. */
export interface LastChance {
  /** The last block that counts and could hold it, or 0 if none could. */
  height: number;
  /** Whether no later block could hold it either. */
  isClosed: boolean;
}

/**
 * A retired ledger never makes the block that would outlive a transaction, so the provider's time stands in for it.
 * This returns nothing unless the transaction's time has passed in that way.
 */
export async function findLastChance(
  provider: Provider,
  id: number,
  expiryMs: number,
  signal?: AbortSignal,
): Promise<LastChance | undefined> {
  if (id === 0) return undefined;
  const { record, header } = await provider.readOnce(id, signal);
  if (record?.state !== "retired" || parseTime(header.time) <= expiryMs) return undefined;
  if (expiryMs - maxLifetimeMs > record.retiresAtMs) return { height: 0, isClosed: true };
  return record.end && { height: record.end.height, isClosed: record.isClosed ?? false };
}
