// The signatures of a transaction that names its sender. They follow its body, and its id does not cover them.

import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { Reader, Writer } from "./codec.js";
import { boundKey, boundPoint, isEd25519, verifySignature } from "./key.js";

export const signatureLength = 64;

/** What a passkey gives. It signs the digest only as a part of the first two fields. */
export interface Assertion {
  authenticatorData: Uint8Array;
  clientDataJSON: Uint8Array;
  /** r and then s, in 32 bytes each. */
  signature: Uint8Array;
}

/** One key's signature. */
export interface Seal {
  publicKey: string;
  signed: Uint8Array | Assertion;
}

/** The accounts that must consent to a transaction. */
export type Party = "sender" | "payer";
export type Seals = Record<Party, readonly Seal[]>;

/** Returns the bytes that follow the body: each party's seals in order of key, and then two bytes of their length. */
export function writeSeals({ sender, payer }: Seals): Uint8Array {
  const out = new Writer();
  for (const seals of [sender, payer]) {
    // A key's later seal replaces its earlier one.
    const byKey = [...new Map(seals.map(({ publicKey, signed }) => [publicKey, signed]))];
    byKey.sort(([a], [b]) => (a < b ? -1 : 1));
    out.list(byKey, ([publicKey, signed]) => {
      out.bytes(hexToBytes(publicKey));
      if ("signature" in signed)
        out.raw(signed.signature).byte(1).bytes(signed.authenticatorData).bytes(signed.clientDataJSON);
      else out.raw(signed).byte(0);
    });
  }
  const bytes = out.finish();
  return concatBytes(bytes, Uint8Array.of(bytes.length >> 8, bytes.length & 0xff));
}

/** Returns how many bytes follow the body of a transaction that has seals. */
export const sealsLength = (bytes: Uint8Array) => ((bytes.at(-2) ?? 0) << 8) + (bytes.at(-1) ?? 0) + 2;

/** Reads the seals of a whole transaction. */
export function readSeals(bytes: Uint8Array): Seals {
  const reader = new Reader(bytes.subarray(-sealsLength(bytes), -2));
  const sized = () => reader.raw(reader.uint());
  const readSeal = (): Seal => {
    const [publicKey, signature] = [bytesToHex(sized()), reader.raw(signatureLength)];
    return {
      publicKey,
      signed: reader.byte() ? { signature, authenticatorData: sized(), clientDataJSON: sized() } : signature,
    };
  };
  const seals = { sender: reader.list(readSeal), payer: reader.list(readSeal) };
  reader.finish();
  return seals;
}

const verifyP256 = (point: Uint8Array, message: Uint8Array, signature: Uint8Array) =>
  signature.length === signatureLength && p256.verify(signature, message, point, { lowS: false });

const [flagsAt, userPresent, userVerified] = [32, 1, 4];

function verifyAssertion(publicKey: string, assertion: Assertion, digest: Uint8Array): boolean {
  const { authenticatorData, clientDataJSON, signature } = assertion;
  const [flags, client] = [authenticatorData[flagsAt] ?? 0, new TextDecoder().decode(clientDataJSON)];
  const opening = `{"type":"webauthn.get","challenge":"${base64urlnopad.encode(digest)}"`;
  if (!(flags & userPresent) || !client.startsWith(opening)) return false;
  const [point, origin] = [boundPoint(publicKey), /,"origin":"([^"]*)/.exec(client)?.[1] ?? ""];
  if (point && !(flags & userVerified && boundKey(point, origin.replaceAll("\\/", "/")) === publicKey)) return false;
  return verifyP256(point ?? hexToBytes(publicKey), concatBytes(authenticatorData, sha256(clientDataJSON)), signature);
}

/** Reports whether a seal is its key's on a digest. */
export function verifySeal({ publicKey, signed }: Seal, digest: Uint8Array): boolean {
  if ("signature" in signed) return verifyAssertion(publicKey, signed, digest);
  if (!isEd25519(publicKey)) return verifyP256(hexToBytes(publicKey), digest, signed);
  return signed.length === signatureLength && verifySignature(publicKey, digest, bytesToHex(signed));
}
