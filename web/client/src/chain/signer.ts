// Keys that live outside the program.

import { bytesToHex } from "@noble/hashes/utils.js";
import { addressOf } from "./key.js";

/** Holds a key, wherever that is. A `Key` is one. */
export interface Signer {
  /** An Ed25519 key, in hexadecimal. */
  readonly publicKey: string;
  /** Signs the digest's 32 bytes as its message, and returns 64. It may wait for a service or a person. */
  sign(digest: Uint8Array, options: { signal?: AbortSignal }): Uint8Array | Promise<Uint8Array>;
}

type SubtleKey = Parameters<typeof crypto.subtle.sign>[1];

/** Signs with an Ed25519 pair of WebCrypto. Its private key need not be extractable. */
export async function webCryptoSigner(pair: {
  privateKey: SubtleKey;
  publicKey: SubtleKey;
}): Promise<Signer & { address: string }> {
  const publicKey = bytesToHex(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)));
  const algorithm = { name: pair.privateKey.algorithm.name };
  return {
    publicKey,
    address: addressOf(publicKey),
    sign: async (digest) => new Uint8Array(await crypto.subtle.sign(algorithm, pair.privateKey, digest.slice())),
  };
}
