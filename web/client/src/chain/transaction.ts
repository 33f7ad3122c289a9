import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressLength, formatAddress, parseAddress } from "./address.js";
import { parseHex, Reader, Writer } from "./codec.js";
import { digestOf } from "./hash.js";
import { type Domain, formatVersion } from "./header.js";
import { addressOf, isEd25519, schemeEd25519 } from "./key.js";
import { sealsLength, signatureLength } from "./seals.js";
import type { Signer } from "./signer.js";

/** How far ahead of its block a transaction may expire. */
export const maxLifetimeMs = 120_000;

const defaultLifetimeMs = 60_000;
const maxBytes = 16_384;
const maxMemoBytes = 256;
const maxOperations = 16;
const schemeExpiry = 1;
/** A transaction of this scheme names its sender, in the place of a key, and the keys come with their signatures. */
const schemeAccount = 2;
const keyLength = 32;

/** One step of a transaction. The ledger's application gives the body its meaning. */
export interface Operation {
  kind: string;
  body: Uint8Array;
  /** Marks a body in a built-in application's form, which a builder's ledger might read differently. */
  builtIn?: true;
  /** The operations within a proposal. */
  holds?: readonly Operation[];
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
  /**
   * Tells apart transactions that are otherwise the same. By default 32 random bits. If `expiryMs` is a whole minute, only
   * one succeeds of those that differ just in `maxFee` or `payer`. The others fail as `already_done`: do not sign them afresh.
   */
  salt?: number;

  // The rest need version 5 of Harbor's rules.

  /** The sender, if the signing key does not control that alone. `cosigners` sign for it beside that key. */
  account?: string;
  cosigners?: readonly Signer[];
  /** The number under which the account's other keys have approved these operations and this memo. */
  proposal?: number;
  /** The account that bears the fee. `payerSigners` sign for it, unless it does so later, with `cosign`. */
  payer?: string;
  payerSigners?: readonly Signer[];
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

/** Writes the plain scheme wherever that will do, since it is smaller and every ledger takes it. */
function writeSigner(out: Writer, publicKey: string | undefined, { account, cosigners, proposal, payer }: Draft): void {
  const own = publicKey && addressOf(publicKey);
  const isAlone = account === undefined && !cosigners?.length && !proposal && payer === undefined;
  if (publicKey && isEd25519(publicKey) && isAlone) out.byte(schemeEd25519).hash(publicKey);
  else
    out
      .byte(schemeAccount)
      .raw(parseAddress(account ?? own ?? ""))
      .raw(new Uint8Array(keyLength - addressLength));
}

/** Returns the bytes that a key signs for a draft. */
export function writeBody(domain: Domain, publicKey: string | undefined, draft: Draft): Uint8Array {
  const { operations, after, memo = "", maxFee = 0, expiryMs = Date.now() + defaultLifetimeMs } = draft;
  const salt = draft.salt ?? crypto.getRandomValues(new Uint32Array(1))[0] ?? 0;
  if (operations.length === 0 || operations.length > maxOperations) {
    throw new RangeError(`a transaction has 1 to ${maxOperations} operations, not ${operations.length}`);
  }
  if (utf8ToBytes(memo).length > maxMemoBytes) throw new RangeError(`a memo has at most ${maxMemoBytes} bytes`);
  if (salt >= 2 ** 32) throw new RangeError("a salt has at most 32 bits");
  if (draft.payerSigners?.length && !draft.payer) throw new RangeError("payerSigners need a payer");

  const out = new Writer().byte(formatVersion).uint(domain.ledger_id);
  writeSigner(out, publicKey, draft);
  out.byte(schemeExpiry).uint(expiryMs).uint(salt).uint(maxFee);
  if (after === undefined) out.byte(0);
  else out.byte(1).hash(after);
  out.string(memo).list(operations, (operation) => out.string(operation.kind).bytes(operation.body));
  // These are left out while they, and all after them, are zero.
  if (draft.payer !== undefined) out.byte(1).raw(parseAddress(draft.payer));
  else if (draft.proposal) out.byte(0);
  if (draft.proposal) out.uint(draft.proposal);
  return out.finish();
}

/** Returns the kinds of those operations that are in a built-in form. */
export function builtInKinds(operations: readonly Operation[]): string[] {
  return operations.flatMap(({ kind, builtIn, holds = [] }) => [...(builtIn ? [kind] : []), ...builtInKinds(holds)]);
}

/** Finds the id, ledger, expiry, predecessor and memo of signed bytes. Nodes check the rest. */
export function parseTransaction(network: string, bytes: Uint8Array): Transaction {
  if (bytes.length > maxBytes) throw new RangeError(`a transaction has at most ${maxBytes} bytes, not ${bytes.length}`);
  return { ...parseBody(network, bodyOf(bytes)), bytes };
}

/** Reports whether a transaction, or its body, is of the scheme that has seals. */
export function namesSender(bytes: Uint8Array): boolean {
  const reader = new Reader(bytes);
  return [reader.byte(), reader.uint(), reader.byte()][2] === schemeAccount;
}

/** Returns the key of a transaction that does not name its sender. */
export function plainKeyOf(bytes: Uint8Array): string {
  const reader = new Reader(bytes);
  const [, , , key] = [reader.byte(), reader.uint(), reader.byte(), reader.hash()];
  return key;
}

/** Returns what a transaction's signatures cover. */
export const bodyOf = (bytes: Uint8Array) =>
  bytes.subarray(0, namesSender(bytes) ? -sealsLength(bytes) : -signatureLength);

/** All that a transaction says. */
export interface Contents {
  ledger_id: number;
  sender: string;
  expiryMs: number;
  maxFee: number;
  after?: string;
  memo: string;
  operations: Operation[];
  payer?: string;
  proposal?: number;
}

/** Is the reverse of writeBody. */
export function readBody(body: Uint8Array): Contents {
  // The zeros stand for the fields that are left out.
  const reader = new Reader(concatBytes(body, new Uint8Array(2)));
  const [version, ledger_id, scheme, key] = [reader.byte(), reader.uint(), reader.byte(), reader.raw(keyLength)];
  if (version !== formatVersion || ![schemeEd25519, schemeAccount].includes(scheme) || reader.byte() !== schemeExpiry) {
    throw new RangeError("the transaction has an unknown version, kind of signer or replay guard");
  }
  const sender = scheme === schemeAccount ? formatAddress(key.subarray(0, addressLength)) : addressOf(bytesToHex(key));
  const [expiryMs, , maxFee] = [reader.uint(), reader.uint(), reader.uint()];
  if (expiryMs >= 2 ** 48) throw new RangeError("the transaction's expiry is not a time");
  const [after, memo] = [reader.byte() === 1 && reader.hash(), reader.string()];
  const operations = reader.list(() => ({ kind: reader.string(), body: reader.raw(reader.uint()) }));
  const [payer, proposal] = [reader.byte() === 1 && formatAddress(reader.raw(addressLength)), reader.uint()];
  const optional = { ...(after && { after }), ...(payer && { payer }), ...(proposal > 0 && { proposal }) };
  return { ledger_id, sender, expiryMs, maxFee, memo, operations, ...optional };
}

/** Decodes a transaction, as its payer should before it signs. It checks no signature. */
export const inspect = ({ bytes }: Transaction): Contents => readBody(bodyOf(bytes));

/** Is parseTransaction for the bytes without their signatures. */
export function parseBody(network: string, body: Uint8Array): Omit<Transaction, "bytes"> {
  const { ledger_id, expiryMs, after, memo } = readBody(body);
  const id = expiryMs.toString(16).padStart(12, "0") + bytesToHex(digestOfBody(network, body).subarray(0, 26));
  return { network, ledger_id, id, expiryMs, ...(after && { after }), ...(memo && { memo }) };
}

/** Returns what the sender's keys sign. */
export function digestOfBody(network: string, body: Uint8Array): Uint8Array {
  return digestOf("tx", concatBytes(parseHex(network, 32), body));
}
