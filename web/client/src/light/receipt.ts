import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Certificate, Header, SignedHeader } from "../chain/header.js";
import { decodeResult, encodeResult, type ProvenResult, verifyResult } from "../chain/result.js";
import { type Validator, ValidatorSet } from "../chain/set.js";
import { parseBody } from "../chain/transaction.js";

/** Proves that a transaction is saved, and what it did. As JSON, it is what `harbor receipt verify` takes. */
export interface Receipt extends ProvenResult {
  ledger: string;
  height: number;
  time: string;
  status: "succeeded" | "failed";
  /** The transaction's. If it has one, `transaction_body` proves it: the signed bytes, which hash to the id. */
  memo?: string;
  transaction_body?: string;
  header: Header;
  certificate: Certificate;
  signers: readonly Validator[];
}

/** Checks a result against its header and makes the receipt, from only those fields that a hash or signature covers. */
export function makeReceipt(ledger: string, signed: SignedHeader, proven: ProvenResult): Receipt {
  const { header: h, certificate: c } = signed;
  verifyResult(proven, h);
  const result = decodeResult(encodeResult(proven));
  return {
    ledger,
    height: h.height,
    time: h.time,
    status: result.failure ? "failed" : "succeeded",
    ...result,
    index: proven.index,
    proof: [...proven.proof],
    header: {
      version: h.version,
      network: h.network,
      ledger_id: h.ledger_id,
      height: h.height,
      time: h.time,
      parent: h.parent,
      leader: h.leader,
      body: h.body,
      tx_count: h.tx_count,
      results: h.results,
      state: h.state,
      signers: h.signers,
      provider_height: h.provider_height,
      next_signers: h.next_signers,
      next_provider_height: h.next_provider_height,
      matured_through: h.matured_through,
      log: { length: h.log.length, hash: h.log.hash },
    },
    certificate: {
      kind: c.kind,
      height: c.height,
      round: c.round,
      block: c.block,
      signers: c.signers,
      signatures: [...c.signatures],
    },
    signers: signed.signers.members,
  };
}

/** Adds the memo of a receipt's transaction, if it has one, given the bytes that were signed. */
export function withMemo(receipt: Receipt, body: Uint8Array): Receipt {
  const { id, memo } = parseBody(receipt.header.network, body);
  if (id !== receipt.id) throw new Error("the receipt's memo is not its transaction's");
  return memo ? { ...receipt, memo, transaction_body: bytesToHex(body) } : receipt;
}

/**
 * Checks that a value is a receipt whose every field follows from its header, and returns that header for the caller
 * to verify. It refuses whatever a reader could see and no proof covers, such as an added field.
 */
export function openReceipt(value: unknown): { receipt: Receipt; signed: SignedHeader } {
  const claimed = value as Receipt | null;
  if (
    !claimed?.header?.log ||
    !claimed.certificate?.signatures ||
    !claimed.signers ||
    !claimed.events ||
    !claimed.proof
  ) {
    throw new TypeError("this is not a receipt: it lacks its events, proof, header, certificate or signers");
  }
  const signed = {
    header: claimed.header,
    certificate: claimed.certificate,
    signers: new ValidatorSet(claimed.signers),
  };
  const bare = makeReceipt(claimed.ledger, signed, claimed);
  const receipt = claimed.transaction_body ? withMemo(bare, hexToBytes(claimed.transaction_body)) : bare;
  // From version 4 of the rules, a result says that its transaction has a memo.
  if (!receipt.memo && receipt.events.some((event) => sortedJson(event) === sortedJson({ kind: "tx:memo" }))) {
    throw new Error("the receipt's memo was removed; use it as it was made");
  }
  if (sortedJson(receipt) !== sortedJson(claimed)) {
    throw new Error("the receipt has a field that was added, removed or rewritten; use it as it was made");
  }
  return { receipt, signed: { ...signed, header: receipt.header, certificate: receipt.certificate } };
}

function sortedJson(value: unknown): string {
  return JSON.stringify(value, (_, inner: unknown) =>
    inner && typeof inner === "object" && !Array.isArray(inner)
      ? Object.fromEntries(Object.entries(inner).sort(([a], [b]) => (a < b ? -1 : 1)))
      : inner,
  );
}
