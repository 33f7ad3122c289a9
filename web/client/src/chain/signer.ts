// Keys that live outside the program.

import { bytesToHex } from "@noble/hashes/utils.js";
import { addressOf } from "./key.js";
import type { Assertion } from "./seals.js";

/** Holds a key, wherever that is. A `Key` is one. */
export interface Signer {
  /** A key of Ed25519, or an uncompressed one of P-256, in hexadecimal. */
  readonly publicKey: string;
  /** Signs the digest's 32 bytes as its message, and returns 64. P-256 hashes them with SHA-256 first. It may wait for a service or a person. */
  sign(digest: Uint8Array, options: { signal?: AbortSignal }): Uint8Array | Promise<Uint8Array | Assertion>;
}

type SubtleKey = Parameters<typeof crypto.subtle.sign>[1];

/** Signs with a WebCrypto pair of Ed25519 or P-256. Its private key need not be extractable. */
export async function webCryptoSigner(pair: {
  privateKey: SubtleKey;
  publicKey: SubtleKey;
}): Promise<Signer & { address: string }> {
  const publicKey = bytesToHex(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)));
  const algorithm = { name: pair.privateKey.algorithm.name, hash: "SHA-256" };
  return {
    publicKey,
    address: addressOf(publicKey),
    sign: async (digest) => new Uint8Array(await crypto.subtle.sign(algorithm, pair.privateKey, digest.slice())),
  };
}
