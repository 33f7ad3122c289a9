// From the API's messages to the forms that are verified. A number past 2^53 fails when it is next encoded.

import { bytesToHex } from "@noble/hashes/utils.js";
import { Writer } from "../chain/codec.js";
import { hashOf } from "../chain/hash.js";
import type { Header, SignedHeader } from "../chain/header.js";
import type { ProvenResult } from "../chain/result.js";
import { ValidatorSet } from "../chain/set.js";
import { formatTime } from "../chain/time.js";
import type * as api from "../gen/harbor/v1/chain_pb.js";

/** Returns a part of a message that an honest node always sends. */
export function required<T>(part: T | undefined, name: string): T {
  if (part === undefined) throw new Error(`the answer lacks its ${name}`);
  return part;
}

function splitHex(bytes: Uint8Array, size: number): string[] {
  return Array.from({ length: Math.ceil(bytes.length / size) }, (_, i) =>
    bytesToHex(bytes.subarray(i * size, (i + 1) * size)),
  );
}

/** Converts a certified header without its certificate. */
export function headerOf(message: api.CertifiedHeader): Header {
  const h = required(message.header, "header");
  const log = required(h.log, "log");
  return {
    version: h.version,
    network: h.network,
    ledger_id: h.ledgerId,
    height: Number(h.height),
    time: formatTime(h.timeMs),
    parent: h.parent,
    leader: h.leader,
    body: h.body,
    tx_count: h.txCount,
    results: h.results,
    state: h.state,
    signers: h.signers,
    provider_height: Number(h.providerHeight),
    next_signers: h.nextSigners,
    next_provider_height: Number(h.nextProviderHeight),
    matured_through: Number(h.maturedThrough),
    log: { length: Number(log.length), hash: log.hash },
  };
}

/** Converts a certified header, which claims to be signed by `signers`. */
export function signedHeaderOf(message: api.CertifiedHeader, signers: ValidatorSet): SignedHeader {
  const [header, c] = [headerOf(message), required(message.certificate, "certificate")];
  return {
    header,
    certificate: {
      kind: "commit",
      height: Number(c.height),
      round: c.round,
      block: c.block,
      signers: bytesToHex(c.signers),
      signatures: splitHex(c.signatures, 64),
    },
    signers,
  };
}

/** Converts a result and its proof. */
export function provenResultOf({ result, index, proof }: api.ProvenResult): ProvenResult {
  const { id, failure, events } = required(result, "result");
  return {
    id,
    failure,
    events: events.map((event) => ({ ...event, amount: Number(event.amount) })),
    index,
    proof: splitHex(proof, 32),
  };
}

/** Returns the hash of a genesis, which is the parent of its ledger's first block. */
export function hashGenesis(g: api.Genesis): string {
  const [updates, s, terms] = [
    required(g.updates, "updates"),
    required(g.settings, "settings"),
    required(g.terms, "terms"),
  ];
  const out = new Writer().hash(g.network).uint(g.ledgerId).string(g.name).byte(g.slot).uint(g.timeMs);
  out.uint(g.providerHeight).uint(updates.length).hash(updates.hash).raw(new ValidatorSet(g.validators).encode());
  out.uint(s.blockIntervalMs).uint(s.maxValidators).uint(s.unbondingPeriodMs).uint(s.maturityPeriodMs);
  out.uint(s.trustPeriodMs).uint(s.retireAfterMs).uint(s.clockAllowanceMs).uint(s.launchGraceMs);
  out.uint(s.doubleSignSlashPpm).uint(s.downtimeWindow).uint(s.downtimeSlashPpm).string(s.downtimeOutcome);
  out.string(terms.application).uint(terms.version).uint(terms.fee).hash(g.firstState);
  // Fields that were added later are left out when they and all after them are zero.
  const hasGap = g.blockGapMs > 0n || g.module !== "";
  const hasStateTerms = g.stateLimitMib > 0 || g.statePrice > 0n || hasGap;
  if (g.rules > 0 || hasStateTerms) out.uint(g.rules);
  if (hasStateTerms) out.uint(g.stateLimitMib).uint(g.statePrice);
  if (hasGap) out.uint(g.blockGapMs);
  if (g.module !== "") out.hash(g.module);
  return hashOf("genesis", out.finish());
}
