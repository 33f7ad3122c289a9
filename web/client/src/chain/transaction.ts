import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { parseHex, Reader, Writer } from "./codec.js";
import { digestOf } from "./hash.js";
import { type Domain, formatVersion } from "./header.js";
import { addressOf, Key, schemeEd25519, verifySignature } from "./key.js";
import type { Signer } from "./signer.js";
import { Moment } from "./time.js";

/** How far ahead of its block a transaction may expire. */
export const maxLifetimeMs = 120_000;

const defaultLifetimeMs = 60_000;
const maxBytes = 16_384;
const maxMemoBytes = 256;
const maxOperations = 16;
const schemeExpiry = 1;
const signatureLength = 64;

/** One step of a transaction. The ledger's application gives the body its meaning. */
export interface Operation {
  kind: string;
  body: Uint8Array;
  /** Marks a body in a built-in application's form, which a builder's ledger might read differently. */
  builtIn?: true;
}

/** A transaction before it is signed. */
export interface Draft {
  /** These succeed or fail together. */
  operations: readonly Operation[];
  memo?: string;
  /** The id of a transaction that must have succeeded first. */
  after?: string;
  /** The most to pay. The ledger charges its own fee and price of state, however high this is. */
  maxFee?: number;
  /** The time of the last block that may hold it, at most two minutes ahead. By default a minute from now. */
  expiryMs?: number;
  /** Tells apart transactions that are otherwise the same. By default 32 random bits. */
  salt?: number;
}

/** A signed transaction. Store `bytes` before sending, and after a crash send them again. */
export interface Transaction extends Domain {
  id: string;
  bytes: Uint8Array;
  expiryMs: number;
  /** The id of its predecessor, if it has one. */
  after?: string;
  memo?: string;
  /** The kinds of its built-in operations, for `Ledger.send` to check against the ledger's own. */
  unchecked?: readonly string[];
}

/** Returns the expiry with which an id starts. */
export function expiryOf(id: string): number {
  return Number.parseInt(id.slice(0, 12), 16);
}

const signings = new WeakMap<Uint8Array, Moment>();

/** Returns when this program signed a transaction. No block that holds it can be from before then. */
export const signedAt = ({ bytes }: Transaction): Moment | undefined => signings.get(bytes);

/** Signs a draft without any node. */
export function sign(domain: Domain, key: Key, draft: Draft): Transaction {
  if (!(key instanceof Key)) throw new TypeError("sign takes a Key; use signWith for a key that lives elsewhere");
  const body = writeBody(domain, key.publicKey, draft);
  return finish(domain, draft, concatBytes(body, key.sign(digestOfBody(domain.network, body))), new Moment());
}

/** Is `sign` for any signer. The transaction's lifetime begins before the key is asked. */
export async function signWith(
  domain: Domain,
  signer: Signer,
  draft: Draft,
  { signal }: { signal?: AbortSignal } = {},
): Promise<Transaction> {
  const [began, body] = [new Moment(), writeBody(domain, signer.publicKey, draft)];
  const signature = await signatureOf(signer, digestOfBody(domain.network, body), signal);
  return finish(domain, draft, concatBytes(body, signature), began);
}

/** Returns the transaction that a key would sign for a draft, with zeros for its signature. */
export function unsigned(domain: Domain, publicKey: string, draft: Draft): Transaction {
  return parseTransaction(
    domain.network,
    concatBytes(writeBody(domain, publicKey, draft), new Uint8Array(signatureLength)),
  );
}

/** Checks what a key elsewhere has signed. A node would only say that the transaction is for another network. */
async function signatureOf(signer: Signer, digest: Uint8Array, signal?: AbortSignal): Promise<Uint8Array> {
  const signature = await signer.sign(digest.slice(), { signal });
  if (signer instanceof Key) return signature;
  if (signature.length === signatureLength && verifySignature(signer.publicKey, digest, bytesToHex(signature))) {
    return signature;
  }
  throw new Error(
    `the signer of ${addressOf(signer.publicKey)} gave a bad signature; it must sign the digest as its message`,
  );
}

function writeBody(domain: Domain, publicKey: string, draft: Draft): Uint8Array {
  const { operations, after, memo = "", maxFee = 0, expiryMs = Date.now() + defaultLifetimeMs } = draft;
  const salt = draft.salt ?? crypto.getRandomValues(new Uint32Array(1))[0] ?? 0;
  if (operations.length === 0 || operations.length > maxOperations) {
    throw new RangeError(`a transaction has 1 to ${maxOperations} operations, not ${operations.length}`);
  }
  if (utf8ToBytes(memo).length > maxMemoBytes) throw new RangeError(`a memo has at most ${maxMemoBytes} bytes`);
  if (salt >= 2 ** 32) throw new RangeError("a salt has at most 32 bits");

  const out = new Writer().byte(formatVersion).uint(domain.ledger_id).byte(schemeEd25519).hash(publicKey);
  out.byte(schemeExpiry).uint(expiryMs).uint(salt).uint(maxFee);
  if (after === undefined) out.byte(0);
  else out.byte(1).hash(after);
  out.string(memo).list(operations, (operation) => out.string(operation.kind).bytes(operation.body));
  return out.finish();
}

function finish(domain: Domain, draft: Draft, bytes: Uint8Array, began: Moment): Transaction {
  const tx = parseTransaction(domain.network, bytes);
  // With a salt of the caller's, the same bytes may have been signed and saved before.
  if (draft.salt === undefined) signings.set(tx.bytes, began);
  const unchecked = builtInKinds(draft.operations);
  return unchecked.length > 0 ? { ...tx, unchecked } : tx;
}

/** Returns the kinds of those operations that are in a built-in form. */
export function builtInKinds(operations: readonly Operation[]): string[] {
  return operations.filter(({ builtIn }) => builtIn).map(({ kind }) => kind);
}

/** Finds the id, ledger, expiry, predecessor and memo of signed bytes. Nodes check the rest. */
export function parseTransaction(network: string, bytes: Uint8Array): Transaction {
  if (bytes.length > maxBytes) throw new RangeError(`a transaction has at most ${maxBytes} bytes, not ${bytes.length}`);
  return { ...parseBody(network, bodyOf(bytes)), bytes };
}

/** Returns what a transaction's signature covers. */
export const bodyOf = (bytes: Uint8Array) => bytes.subarray(0, -signatureLength);

/** Is parseTransaction for the bytes without their signature. */
export function parseBody(network: string, body: Uint8Array): Omit<Transaction, "bytes"> {
  const reader = new Reader(body);
  const [version, ledger_id] = [reader.byte(), reader.uint()];
  const [signerScheme, , guardScheme] = [reader.byte(), reader.hash(), reader.byte()];
  if (version !== formatVersion || signerScheme !== schemeEd25519 || guardScheme !== schemeExpiry) {
    throw new RangeError("the transaction has an unknown version, kind of signer or replay guard");
  }
  const expiryMs = reader.uint();
  if (expiryMs >= 2 ** 48) throw new RangeError("the transaction's expiry is not a time");
  const id = expiryMs.toString(16).padStart(12, "0") + bytesToHex(digestOfBody(network, body).subarray(0, 26));
  const [, , hasAfter] = [reader.uint(), reader.uint(), reader.byte()];
  const [after, memo] = [hasAfter === 1 && reader.hash(), reader.string()];
  return { network, ledger_id, id, expiryMs, ...(after && { after }), ...(memo && { memo }) };
}

function digestOfBody(network: string, body: Uint8Array): Uint8Array {
  return digestOf("tx", concatBytes(parseHex(network, 32), body));
}
