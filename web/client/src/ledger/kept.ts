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

/**
 * A retired ledger never makes the block that would outlive a transaction, so the provider's time stands in for it.
 * This returns the last height that could hold the transaction, if it has expired in that way. 0 means that none could.
 */
export async function findLastChance(provider: Provider, id: number, expiryMs: number, signal?: AbortSignal) {
  if (id === 0) return undefined;
  const { record, header } = await provider.readOnce(id, signal);
  if (record?.state !== "retired" || parseTime(header.time) <= expiryMs) return undefined;
  return expiryMs - maxLifetimeMs > record.retiresAtMs ? 0 : record.end?.height;
}
