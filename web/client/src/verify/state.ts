// A part of a ledger's state. All is read from a query's proof, which shows absence too, and nothing from its answer.

import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Reader } from "../chain/codec.js";
import type { SignedHeader } from "../chain/header.js";
import { provenEntries, provenKeys, provenValue } from "../chain/state.js";

/** The version of Harbor's rules from which blocks carry nonces, and the provider records a ledger's end. */
export const provenRules = 5;

/** A map's key, or its first field. A number is a uint32. A cell has none. */
type Key = number | string | undefined;

function keyOf(collection: string, key?: Key): Uint8Array {
  if (typeof key !== "number") return utf8ToBytes(key === undefined ? `${collection}/` : `${collection}/${key}\0`);
  const digits = new Uint8Array(4);
  new DataView(digits.buffer).setUint32(0, key);
  return concatBytes(keyOf(collection), digits);
}

/** What a proof shows of the state under a verified header. A method throws if the proof leaves out what it needs. */
export class ProvenState {
  readonly #root: string;
  readonly #proof: Uint8Array;

  constructor(
    readonly signed: SignedHeader,
    proof: Uint8Array,
  ) {
    [this.#root, this.#proof] = [signed.header.state, proof];
  }

  /** The version of Harbor's own rules that is in force. */
  get rules(): number {
    const stored = provenValue(this.#root, this.#proof, utf8ToBytes("l/rules"));
    return stored ? Number.parseInt(bytesToHex(stored.subarray(0, 4)), 16) : 1;
  }

  /** Returns one entry, or nothing if it is proven absent. */
  get<T>(collection: string, key: Key, read: (reader: Reader) => T): T | undefined {
    const value = provenValue(this.#root, this.#proof, keyOf(collection, key));
    return value && read(new Reader(value));
  }

  /** Returns the rest of every key that starts with a field, in order. */
  keysWithin(collection: string, first: Key): Uint8Array[] {
    const prefix = keyOf(collection, first);
    return provenKeys(this.#root, this.#proof, prefix).map((key) => key.subarray(prefix.length));
  }

  /** Returns those entries of a collection that the proof shows. There may be more. */
  shown<T>(collection: string, read: (reader: Reader) => T): T[] {
    const prefix = bytesToHex(keyOf(collection));
    return provenEntries(this.#root, this.#proof)
      .filter(({ key }) => bytesToHex(key).startsWith(prefix))
      .map(({ value }) => read(new Reader(value)));
  }
}
