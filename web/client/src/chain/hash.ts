import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

/** Hashes an encoding under a label, so that no two kinds of value can share a hash. */
export function digestOf(label: string, encoded: Uint8Array): Uint8Array {
  return sha256(concatBytes(utf8ToBytes(`harbor/${label}\0`), encoded));
}

/** Is digestOf in hexadecimal. */
export function hashOf(label: string, encoded: Uint8Array): string {
  return bytesToHex(digestOf(label, encoded));
}
