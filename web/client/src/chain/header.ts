// Headers and certificates, with the field names of the JSON that `harbor` prints.

import { parseHex, Writer } from "./codec.js";
import { digestOf, hashOf } from "./hash.js";
import { verifySignature } from "./key.js";
import type { Validator, ValidatorSet } from "./set.js";
import { parseTime } from "./time.js";

/** The version of the formats that this client knows. */
export const formatVersion = 1;

const kindCommit = 3;

/** One ledger of one network. Every signature names one, so it counts nowhere else. */
export interface Domain {
  network: string;
  ledger_id: number;
}

/** A header commits to a block and to everything that executing it gave. chain.proto describes each field. */
export interface Header extends Domain {
  version: number;
  height: number;
  time: string;
  parent: string;
  leader: string;
  body: string;
  tx_count: number;
  results: string;
  state: string;
  signers: string;
  provider_height: number;
  next_signers: string;
  next_provider_height: number;
  matured_through: number;
  log: { length: number; hash: string };
}

/** A quorum's commit votes on one block. */
export interface Certificate {
  kind: "commit";
  height: number;
  round: number;
  block: string;
  /** Member i of the set is bit i%8 of byte i/8. */
  signers: string;
  signatures: string[];
}

/** A header with the certificate that makes it final, and the set that it names. */
export interface SignedHeader {
  header: Header;
  certificate: Certificate;
  signers: ValidatorSet;
}

/** Returns a header's bytes. */
export function encodeHeader(h: Header): Uint8Array {
  const out = new Writer().byte(h.version).hash(h.network).uint(h.ledger_id).uint(h.height).uint(parseTime(h.time));
  out.hash(h.parent).string(h.leader).hash(h.body).uint(h.tx_count).hash(h.results).hash(h.state);
  out.hash(h.signers).uint(h.provider_height).hash(h.next_signers).uint(h.next_provider_height);
  return out.uint(h.matured_through).uint(h.log.length).hash(h.log.hash).finish();
}

/** Returns a block's hash. */
export function hashHeader(header: Header): string {
  return hashOf("header", encodeHeader(header));
}

/** Returns what each signer of a certificate signed. */
export function commitDigest(domain: Domain, { height, round, block }: Certificate): Uint8Array {
  const out = new Writer().hash(domain.network).uint(domain.ledger_id);
  return digestOf("vote", out.byte(kindCommit).uint(height).uint(round).hash(block).finish());
}

/** Returns the members that a certificate claims as its signers, in the order of its signatures. */
export function claimedSigners({ certificate, signers }: SignedHeader): Validator[] {
  const bitmap = parseHex(certificate.signers, Math.ceil(signers.members.length / 8));
  const bits = [...bitmap].flatMap((byte) => Array.from({ length: 8 }, (_, bit) => (byte >> bit) & 1));
  const claimed = signers.members.filter((_, index) => bits[index] === 1);
  if (bits.includes(1, signers.members.length) || claimed.length !== certificate.signatures.length) {
    throw new Error("the certificate's list of signers fits neither its set nor its signatures");
  }
  return claimed;
}

/** Checks that a quorum of the set that a header names committed it. Whether that set deserves trust is for light.ts. */
export function verifyCertificate(domain: Domain, signed: SignedHeader): void {
  const { header, certificate, signers } = signed;
  if (header.version !== formatVersion) throw new Error(`the header has the unknown format version ${header.version}`);
  if (header.network !== domain.network || header.ledger_id !== domain.ledger_id) {
    throw new Error("the header belongs to another ledger or network");
  }
  if (header.signers !== signers.hash) throw new Error("the header names another validator set");
  if (
    certificate.kind !== "commit" ||
    certificate.height !== header.height ||
    certificate.block !== hashHeader(header)
  ) {
    throw new Error("the certificate does not commit this header");
  }
  const claimed = claimedSigners(signed);
  if (!signers.isQuorum(claimed.reduce((sum, member) => sum + member.power, 0))) {
    throw new Error("the certificate's signers are no quorum");
  }
  const digest = commitDigest(domain, certificate);
  if (!claimed.every((member, index) => verifySignature(member.key, digest, certificate.signatures[index] ?? ""))) {
    throw new Error("the certificate holds a bad signature");
  }
}
