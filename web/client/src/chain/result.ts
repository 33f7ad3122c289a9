// What transactions did, and the Merkle tree that ties it to a header.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { addressLength, formatAddress, parseParty } from "./address.js";
import { parseHex, Reader, Writer } from "./codec.js";
import type { Header } from "./header.js";

/** One change of a balance, an owner, a loan or stake. A field that is zero or empty is left out. */
export interface Event {
  kind: string;
  from?: string;
  to?: string;
  amount?: number;
  subject?: string;
}

/** What one transaction did. A block's last result has an id of zeros, and the events that no transaction caused. */
export interface Result {
  id: string;
  /** Absent on success. Otherwise a stable code, and only the fee was taken. */
  failure?: string;
  events: Event[];
}

/** A result with its place under a header's results root. */
export interface ProvenResult extends Result {
  index: number;
  proof: string[];
}

/** Returns a result's bytes. */
export function encodeResult({ id, failure = "", events }: Result): Uint8Array {
  const out = new Writer().hash(id).string(failure);
  out.list(events, ({ kind, from, to, amount = 0, subject = "" }) =>
    out.string(kind).raw(parseParty(from)).raw(parseParty(to)).uint(amount).string(subject),
  );
  return out.finish();
}

/** Reads a result's bytes. */
export function decodeResult(bytes: Uint8Array): Result {
  const reader = new Reader(bytes);
  const [id, failure] = [reader.hash(), reader.string()];
  const events = reader.list(() => {
    const kind = reader.string();
    const [from, to] = [formatAddress(reader.raw(addressLength)), formatAddress(reader.raw(addressLength))];
    const [amount, subject] = [reader.uint(), reader.string()];
    return {
      kind,
      ...(from && { from }),
      ...(to && { to }),
      ...(amount > 0 && { amount }),
      ...(subject && { subject }),
    };
  });
  reader.finish();
  return { id, ...(failure && { failure }), events };
}

const hashLeaf = (encoded: Uint8Array) => sha256(concatBytes(Uint8Array.of(0), encoded));
const hashPair = (left: Uint8Array, right: Uint8Array) => sha256(concatBytes(Uint8Array.of(1), left, right));

/** The Merkle tree of a block's encoded results. A node without a sibling moves up unchanged. */
export class ResultTree {
  readonly #levels: Uint8Array[][] = [];
  readonly root: string;

  constructor(encoded: readonly Uint8Array[]) {
    let level: Uint8Array[] = encoded.map(hashLeaf);
    while (level.length > 1) {
      this.#levels.push(level);
      level = level.flatMap((left, index, all) => {
        const right = all[index + 1];
        return index % 2 === 1 ? [] : [right ? hashPair(left, right) : left];
      });
    }
    this.root = level.map(bytesToHex).join("");
  }

  /** Returns the siblings on the way from the result at an index to the root. */
  prove(index: number): string[] {
    return this.#levels.flatMap((level, depth) => level[(index >> depth) ^ 1] ?? []).map(bytesToHex);
  }
}

/** Checks that a result is that of the transaction at its index under a header. */
export function verifyResult(result: ProvenResult, header: Header): void {
  if (!Number.isInteger(result.index) || result.index < 0 || result.index >= header.tx_count) {
    throw new Error("the block has no transaction at that index");
  }
  let hash = hashLeaf(encodeResult(result));
  let used = 0;
  for (let index = result.index, last = header.tx_count; last > 0; index >>>= 1, last >>>= 1) {
    if ((index ^ 1) > last) continue;
    const sibling = parseHex(result.proof[used++] ?? "", 32);
    hash = index % 2 === 0 ? hashPair(hash, sibling) : hashPair(sibling, hash);
  }
  if (used !== result.proof.length || bytesToHex(hash) !== header.results) {
    throw new Error("the result is not the one that the block's header commits to");
  }
}
