// Signing needs no node.

import { concatBytes } from "@noble/hashes/utils.js";
import { digestOf } from "./hash.js";
import type { Domain } from "./header.js";
import { addressOf, Key } from "./key.js";
import { type Party, readSeals, type Seal, type Seals, signatureLength, verifySeal, writeSeals } from "./seals.js";
import type { Signer } from "./signer.js";
import { Moment } from "./time.js";
import {
  bodyOf,
  builtInKinds,
  type Draft,
  digestOfBody,
  namesSender,
  parseTransaction,
  plainKeyOf,
  readBody,
  type Transaction,
  writeBody,
} from "./transaction.js";

type Options = { signal?: AbortSignal };

const signings = new WeakMap<Uint8Array, Moment>();

/** Returns when this program signed a transaction. No block that holds it can be from before then. */
export const signedAt = ({ bytes }: Transaction): Moment | undefined => signings.get(bytes);

/** Signs a draft at once, with one key in memory. */
export function sign(domain: Domain, key: Key, draft: Draft): Transaction {
  if (!(key instanceof Key) || draft.cosigners || draft.payerSigners) {
    throw new TypeError("sign takes one Key; use signWith for several, or for one that lives elsewhere");
  }
  const { publicKey } = key;
  const body = writeBody(domain, publicKey, draft);
  const sender = [{ publicKey, signed: key.sign(digestOfBody(domain.network, body)) }];
  return finish(domain, draft, join(body, { sender, payer: [] }), new Moment());
}

/** Is `sign` for any signers. The transaction's lifetime begins before they are asked. */
export async function signWith(
  domain: Domain,
  signer: Signer,
  draft: Draft,
  options: Options = {},
): Promise<Transaction> {
  const [began, body] = [new Moment(), writeBody(domain, signer.publicKey, draft)];
  const digest = digestOfBody(domain.network, body);
  const sender = await gather([signer, ...(draft.cosigners ?? [])], "sender", digest, options);
  const payer = await gather(draft.payerSigners ?? [], "payer", digest, options);
  return finish(domain, draft, join(body, { sender, payer }), began);
}

/** Returns the transaction with one more signature, for its sender or its payer. Its id stays the same. */
export async function cosign(
  tx: Transaction,
  party: Party,
  signer: Signer,
  options: Options = {},
): Promise<Transaction> {
  const body = bodyOf(tx.bytes);
  if (!namesSender(body) || (party === "payer" && !readBody(body).payer)) {
    throw new RangeError(`the transaction takes no further signature of a ${party}`);
  }
  const seals = readSeals(tx.bytes);
  seals[party] = [...seals[party], ...(await gather([signer], party, digestOfBody(tx.network, body), options))];
  const [bytes, began] = [join(body, seals), signedAt(tx)];
  if (began) signings.set(bytes, began);
  return { ...tx, bytes };
}

/** Returns the transaction that a key would sign for a draft, with zeros for the signatures. Without a key, the draft names its account. */
export function unsigned(domain: Domain, publicKey: string | undefined, draft: Draft): Transaction {
  const blank = (signers: readonly { publicKey: string }[]) =>
    signers.map((signer) => ({ publicKey: signer.publicKey, signed: new Uint8Array(signatureLength) }));
  const sender = blank(publicKey ? [{ publicKey }, ...(draft.cosigners ?? [])] : []);
  const bytes = join(writeBody(domain, publicKey, draft), { sender, payer: blank(draft.payerSigners ?? []) });
  return parseTransaction(domain.network, bytes);
}

/** Reports whether a transaction's bytes give its id, and bear signatures that all hold on its network. */
export function isAsSigned({ network, bytes, id }: Transaction): boolean {
  try {
    const ofBody = digestOfBody(network, bodyOf(bytes));
    const seals = namesSender(bytes)
      ? readSeals(bytes)
      : { sender: [{ publicKey: plainKeyOf(bytes), signed: bytes.subarray(-signatureLength) }], payer: [] };
    const holds = (party: Party) => seals[party].every((seal) => verifySeal(seal, digestFor(party, ofBody)));
    return parseTransaction(network, bytes).id === id && seals.sender.length > 0 && holds("sender") && holds("payer");
  } catch {
    return false; // The seals or their keys are malformed.
  }
}

/** The payer's digest differs, so that a key which is in both accounts consents only to the fee. */
const digestFor = (party: Party, ofBody: Uint8Array) => (party === "payer" ? digestOf("payer", ofBody) : ofBody);

/** Asks signers in turn, and checks what keys elsewhere give. A node would only say that the transaction is for another network. */
async function gather(signers: readonly Signer[], party: Party, ofBody: Uint8Array, options: Options): Promise<Seal[]> {
  const digest = digestFor(party, ofBody);
  const seals: Seal[] = [];
  for (const signer of signers) {
    const seal = { publicKey: signer.publicKey, signed: await signer.sign(digest.slice(), options) };
    if (!(signer instanceof Key) && !verifySeal(seal, digest)) {
      throw new Error(
        `the signer of ${addressOf(seal.publicKey)} gave a bad signature; it must sign the digest as its message`,
      );
    }
    seals.push(seal);
  }
  return seals;
}

function join(body: Uint8Array, seals: Seals): Uint8Array {
  const signed = seals.sender[0]?.signed;
  return concatBytes(body, !namesSender(body) && signed && !("signature" in signed) ? signed : writeSeals(seals));
}

function finish(domain: Domain, draft: Draft, bytes: Uint8Array, began: Moment): Transaction {
  const tx = parseTransaction(domain.network, bytes);
  // With a salt of the caller's, the same bytes may have been signed and saved before.
  if (draft.salt === undefined) signings.set(tx.bytes, began);
  const unchecked = builtInKinds(draft.operations);
  return unchecked.length > 0 ? { ...tx, unchecked } : tx;
}
