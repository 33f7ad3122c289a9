import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressLength, formatAddress } from "./address.js";
import { parseHex, Writer } from "./codec.js";

/** The tag of an Ed25519 signer. */
export const schemeEd25519 = 1;

/** Comes before a key of P-256 in what is hashed for its address. */
const p256Tag = 2;

/** Tells a key of Ed25519, in 32 bytes, from one of P-256, in 65. */
export const isEd25519 = (publicKey: string) => publicKey.length === 64;

/** Is added to the first byte of a bound passkey's compressed point. */
const boundMark = 0x10;
const toggleMark = (point: Uint8Array) => point.map((byte, i) => (i === 0 ? byte ^ boundMark : byte));

/** Returns the key of a passkey that signs only when unlocked, and only at one origin. Its address covers those terms. */
export const boundKey = (compressedPoint: Uint8Array, origin: string) =>
  bytesToHex(concatBytes(toggleMark(compressedPoint), sha256(utf8ToBytes(origin))));

/** Returns the compressed point of a bound passkey, and nothing for any other key. */
export const boundPoint = (publicKey: string) =>
  /^1[23].{128}$/.test(publicKey) ? toggleMark(hexToBytes(publicKey.slice(0, 66))) : undefined;

/** Returns the account of a public key in hexadecimal. */
export function addressOf(publicKey: string): string {
  const tagged = isEd25519(publicKey)
    ? new Writer().byte(schemeEd25519).hash(publicKey)
    : new Writer().byte(p256Tag).raw(parseHex(publicKey, 65));
  return formatAddress(sha256(tagged.finish()).subarray(0, addressLength));
}

/** A private key. The secret is a private field, so no log or JSON leaks it by accident. */
export class Key {
  readonly #seed: Uint8Array;
  /** The public key, in hexadecimal. */
  readonly publicKey: string;
  /** The account that the key controls on every ledger. */
  readonly address: string;

  /** Derives a key from 32 bytes in hexadecimal, as RFC 8032 does. */
  constructor(seed: string) {
    // parseHex would quote the secret in its error.
    if (!/^[0-9a-f]{64}$/.test(seed)) throw new RangeError("a key's seed is 64 lower-case hexadecimal digits");
    this.#seed = parseHex(seed, 32);
    this.publicKey = bytesToHex(ed25519.getPublicKey(this.#seed));
    this.address = addressOf(this.publicKey);
  }

  /** Draws a key from the system's randomness. */
  static generate(): Key {
    return new Key(bytesToHex(randomBytes(32)));
  }

  /** Returns the secret that the constructor takes. */
  exportSeed(): string {
    return bytesToHex(this.#seed);
  }

  /** Signs a digest. Harbor signs nothing but labelled digests. */
  sign(digest: Uint8Array): Uint8Array {
    return ed25519.sign(digest, this.#seed);
  }
}

/** Checks a signature under the ZIP-215 rules, so that it accepts exactly what validators accept. */
export function verifySignature(publicKey: string, digest: Uint8Array, signature: string): boolean {
  return ed25519.verify(parseHex(signature, 64), digest, parseHex(publicKey, 32), { zip215: true });
}
