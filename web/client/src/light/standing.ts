// Decides how far a ledger has got, as light.Decide does in Go. Both pass light/testdata/standing.json.
// No clock is read here, and no answer follows from silence.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Writer } from "../chain/codec.js";
import { digestOf } from "../chain/hash.js";
import { type Domain, type Header, type SignedHeader, verifyCertificate } from "../chain/header.js";
import { verifySignature } from "../chain/key.js";
import { ValidatorSet } from "../chain/set.js";
import { type Checkpoint, overlaps } from "./checkpoint.js";

const mostSteps = 128;
const mostStepBytes = 256;
const mostWhereabouts = 256;

/** How far a ledger has got. `height` is not below any block that was final when you asked, and that still counts. */
export interface Standing {
  /**
   * - `running`: the block became final after you asked.
   * - `stopped`: no later block was final when you asked. One may follow at any moment.
   * - `ended`: the provider has recorded the block as the last that counts.
   */
  state: "running" | "stopped" | "ended";
  height: number;
  /** The block's hash. An old takeover recorded none. */
  hash?: string;
  /** The id of the ledger that took over from one that has ended. */
  successor?: number;
}

/** A standing that a ledger's own nodes gave, with the header of its block. */
export interface Newest {
  standing: Standing;
  header: Header;
  /** The block was made after the nonce. Any other may have been made long before, and stalled. */
  holdsNonce: boolean;
}

/** The provider's record of a ledger's last block. */
export type End = Omit<Standing, "state">;

/** What a caller knows for itself when it asks. */
export interface Question {
  ledger_id: number;
  /** Random. The answer is as of the moment when it was drawn. */
  nonce: string;
  checkpoint: Checkpoint;
  /** The hashes of older sets that are proven to be still liable. */
  liable: readonly string[];
  end?: End;
}

/** A validator's signed word of how far it had got when it saw a nonce. */
export interface Whereabouts {
  key: string;
  height: number;
  round: number;
  /** It holds no lock at that height, and so has committed no block there. */
  unlocked: boolean;
  signature: string;
}

/** What a node answers. None of it is trusted. */
export interface Proof {
  block: SignedHeader;
  /** The set that the block names as its next signers. Only `stopped` needs it. */
  next?: ValidatorSet;
  /** Leads from the nonce to what the whereabouts sign or, if there are none, to the block's state. */
  trail: readonly { before: string; after: string }[];
  whereabouts: readonly Whereabouts[];
}

/** A proof would hold, if one of its two sets were in `Question.liable`. */
export class DoubtedSetError extends Error {
  constructor(readonly set: "signers" | "next") {
    super("the validators that vouch for the ledger's standing have been replaced");
  }
}

/** Returns a ledger's standing, or throws why it is unknown. */
export function decide(question: Question, proof?: Proof): Standing {
  if (question.end) return { state: "ended", ...question.end };
  if (!proof) throw new Error("there is no proof of the ledger's standing");
  const { block } = proof;
  verifyCertificate(domainOf(question), block);
  if (!question.liable.includes(block.signers.hash) && !overlaps(trustedBy(question), block)) {
    throw new DoubtedSetError("signers");
  }
  return { state: date(question, proof), height: block.header.height, hash: block.certificate.block };
}

const domainOf = ({ checkpoint: { network }, ledger_id }: Question): Domain => ({ network, ledger_id });
const trustedBy = ({ checkpoint }: Question) => new ValidatorSet(checkpoint.validators);

/**
 * Places a genuine block before or after the nonce. A quorum that had committed nothing at a height shares an honest
 * validator with any certificate of that height, so none existed yet.
 */
function date(question: Question, { block: { header, signers }, next, trail, whereabouts }: Proof) {
  const folded = follow(trail, question.nonce);
  if (whereabouts.length === 0) {
    if (folded !== header.state) throw new Error("the block does not commit to the nonce");
    return "running";
  }
  const isSigned = (one: Whereabouts) =>
    verifySignature(one.key, whereaboutsDigest(domainOf(question), folded, one), one.signature);
  if (whereabouts.length > mostWhereabouts || !whereabouts.every(isSigned)) {
    throw new Error("a validator's whereabouts are not signed over the nonce");
  }
  const atBlock = keysBelow(whereabouts, header.height);
  if (signers.isQuorum(signers.powerOf(atBlock))) {
    if (!isStaked(question, atBlock, signers, header.provider_height)) throw new DoubtedSetError("signers");
    return "running";
  }
  if (next?.hash !== header.next_signers) throw new Error("the header names another next validator set");
  const afterBlock = keysBelow(whereabouts, header.height + 1);
  if (!next.isQuorum(next.powerOf(afterBlock))) {
    throw new Error(`no quorum has said that it committed nothing after block ${header.height}`);
  }
  if (!isStaked(question, afterBlock, next, header.next_provider_height)) throw new DoubtedSetError("next");
  return "stopped";
}

function follow(trail: Proof["trail"], nonce: string): string {
  const isLarge = ({ before, after }: Proof["trail"][number]) =>
    Math.max(before.length, after.length) > 2 * mostStepBytes;
  if (trail.length > mostSteps || trail.some(isLarge)) throw new RangeError("the trail from the nonce is too long");
  return trail.reduce((hash, { before, after }) => bytesToHex(sha256(hexToBytes(before + hash + after))), nonce);
}

/** Returns the keys of those who had committed no block at a height, or above it. */
function keysBelow(all: readonly Whereabouts[], height: number): Set<string> {
  return new Set(
    all.filter((one) => one.height < height || (one.height === height && one.unlocked)).map(({ key }) => key),
  );
}

/** Reports whether stake stands behind the word of some members of a set. Those who have been paid can sign anything. */
function isStaked(question: Question, keys: Set<string>, set: ValidatorSet, providerHeight: number): boolean {
  if (providerHeight >= question.checkpoint.provider_height || question.liable.includes(set.hash)) return true;
  const [trusted, members] = [trustedBy(question), set.members.map(({ key }) => key).filter((key) => keys.has(key))];
  return trusted.isOverThird(trusted.powerOf(new Set(members)));
}

/** Returns what a validator signs to give its whereabouts. */
export function whereaboutsDigest(
  { network, ledger_id }: Domain,
  nonce: string,
  { height, round, unlocked }: Pick<Whereabouts, "height" | "round" | "unlocked">,
): Uint8Array {
  const position = new Writer().hash(network).uint(ledger_id).hash(nonce).uint(height).uint(round);
  // The last byte of a plain position says that the validator has not lost its data.
  return unlocked ? digestOf("unlocked", position.finish()) : digestOf("position", position.byte(0).finish());
}
