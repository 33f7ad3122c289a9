// Proofs of state, as far as needed to see that an entry is there. docs/storage.md specifies the bytes.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { Reader } from "./codec.js";

const [tagPruned, tagBranch, tagEntry, tagWithheld] = [0, 1, 2, 3];
const [hashedBranch, hashedSmallEntry, hashedLargeEntry] = [2, 3, 4];
const maxSmallValue = 256;
const endPosition = 16 * 192;

/** One entry of a ledger's state. */
export interface Entry {
  key: Uint8Array;
  value: Uint8Array;
}

/** Returns the entries that a proof shows, in order, if it belongs to the state with that root. */
export function provenEntries(root: string, proof: Uint8Array): Entry[] {
  const reader = new Reader(proof);
  const entries: Entry[] = [];
  const hashEntry = (kind: number, key: Uint8Array, content: Uint8Array) =>
    sha256(concatBytes(Uint8Array.of(kind, key.length), key, content));

  // Positions rise on the way down, which bounds the depth.
  function hashSubtree(lowest: number): Uint8Array {
    const tag = reader.byte();
    if (tag === tagPruned) return reader.raw(32);
    if (tag === tagBranch) {
      const [high, low] = [reader.byte(), reader.byte()];
      const at = 256 * high + low;
      if (at < lowest || at >= endPosition) throw new RangeError("a branch of the proof is out of place");
      return sha256(concatBytes(Uint8Array.of(hashedBranch, high, low), hashSubtree(at + 1), hashSubtree(at + 1)));
    }
    const key = reader.raw(reader.byte());
    if (tag === tagWithheld) return hashEntry(hashedLargeEntry, key, reader.raw(32));
    if (tag !== tagEntry) throw new RangeError("a node of the proof is of no known kind");
    const value = reader.raw(reader.uint());
    entries.push({ key, value });
    return value.length <= maxSmallValue
      ? hashEntry(hashedSmallEntry, key, value)
      : hashEntry(hashedLargeEntry, key, sha256(value));
  }

  if (bytesToHex(hashSubtree(0)) !== root) throw new Error("the proof belongs to another state");
  reader.finish();
  return entries;
}
