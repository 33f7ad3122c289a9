// What the provider's state says of one ledger. The proof of its query `lineage` shows all of it.

import { readClaim, readEnd, readLedger } from "../chain/provider.gen.js";
import { type ProvenState, provenRules } from "../verify/state.js";

/** A ledger as of one block of the provider. */
export interface LedgerRecord {
  id: number;
  name: string;
  slot: number;
  application: string;
  /** `launching`, `running`, `retiring` or `retired`. */
  state: string;
  /** The id of the first ledger of its line of successors. */
  currency: number;
  /** The id of the ledger that its name means. */
  nameHolder: number;
  /** Counts once it is retiring. */
  retiresAtMs: number;
  /** The last block that counts. A takeover may have recorded no hash. */
  end?: { height: number; hash?: string };
  /** A quorum has signed that no block follows `end`. A vote or a takeover only gives such blocks up. */
  isClosed?: boolean;
  successor?: number;
}

/** Returns the id that a name means: the newest ledger that has launched under it, or else a launch that waits. */
export function holderOf(state: ProvenState, name: string): number | undefined {
  // The index holds each id inverted, so that the newest comes first.
  const ids = state
    .keysWithin("a/ledger-name", name)
    .map((id) => ~new DataView(id.buffer, id.byteOffset).getUint32(0) >>> 0);
  return ids.find((id) => state.get("a/ledger", id, readLedger)?.State !== "launching") ?? ids[0];
}

/** Returns nothing for a ledger that is proven not to exist. */
export function recordOf(state: ProvenState, id: number): LedgerRecord | undefined {
  const stored = state.get("a/ledger", id, readLedger);
  if (!stored) return undefined;
  const currency = state.get("a/succession", id, readClaim)?.Succession.Currency ?? id;
  return {
    id,
    name: stored.Name,
    slot: stored.Slot,
    application: stored.Terms.Application,
    state: stored.State,
    currency,
    nameHolder: holderOf(state, stored.Name) ?? id,
    retiresAtMs: Number(stored.RetiresAt.Time),
    ...(stored.State === "retired" && endOf(state, id, currency)),
  };
}

function endOf(state: ProvenState, id: number, currency: number): Partial<LedgerRecord> {
  const successor = successorOf(state, id, currency);
  const end = state.rules >= provenRules && state.get("a/end", id, readEnd);
  if (end) {
    const last = { height: Number(end.Height), ...(/[^0]/.test(end.Hash) && { hash: end.Hash }) };
    return { successor, end: last, isClosed: end.By === "closings" };
  }
  // Under earlier rules only a takeover says where a ledger ended, and under version 2 not even that.
  const height = successor && state.get("a/handover", successor, (r) => r.uint());
  return { successor, end: height === undefined ? undefined : { height } };
}

/** Walks back from the newest ledger of a line. */
function successorOf(state: ProvenState, id: number, currency: number): number | undefined {
  let later = state.get("a/heir", currency, (r) => r.uint()) ?? id;
  while (later > id) {
    const predecessor = state.get("a/succession", later, readClaim)?.Predecessor ?? 0;
    if (predecessor === id) return later;
    later = predecessor;
  }
  return undefined;
}
