// Trust in headers, by the same rules as package light in Go.

import { claimedSigners, type Domain, type Header, type SignedHeader, verifyCertificate } from "../chain/header.js";
import { type Validator, ValidatorSet } from "../chain/set.js";
import { parseTime } from "../chain/time.js";

const maxFetches = 4096;

/** Where trust in a network starts: the set made from the stake after one provider block. */
export interface Checkpoint {
  network: string;
  provider_height: number;
  /** When the set was known to be in force, or under a lease. */
  time: string;
  validators: readonly Validator[];
}

/** Asks an untrusted source for the provider's header at a height. */
export type FetchHeader = (height: number) => Promise<SignedHeader>;

/** A height and its signers. The header is absent where only the set is known. */
interface Foothold {
  height: number;
  signers: ValidatorSet;
  signed?: SignedHeader;
}

/** A header's signers are from before the checkpoint's, and prove nothing unless they are still liable. */
export class OldSetError extends Error {
  override readonly name = "OldSetError";

  constructor(more = "") {
    super(`the header's validators have been replaced${more}`);
  }
}

/**
 * Verifies a header of any of the network's ledgers, and returns the newer of the checkpoint and the one that the
 * header amounts to. If the two sets overlap too little, it follows the provider's headers forward from one to the
 * other. It never goes back: that is an OldSetError.
 */
export async function advance(
  checkpoint: Checkpoint,
  ledgerId: number,
  signed: SignedHeader,
  provider: FetchHeader,
): Promise<Checkpoint> {
  verifyCertificate({ network: checkpoint.network, ledger_id: ledgerId }, signed);
  if (!overlaps(new ValidatorSet(checkpoint.validators), signed)) {
    if (signed.header.provider_height <= checkpoint.provider_height) throw new OldSetError();
    await verifySet(checkpoint, signed.signers, signed.header.provider_height, provider);
  }
  return merge(checkpoint, { ...checkpoint, ...datingOf(signed.header), validators: signed.signers.members });
}

// A consumer's block without transactions may be a hand-over, whose set is as old as the halt was long.
function datingOf(header: Header): { provider_height: number; time?: string } {
  const { provider_height, next_provider_height, time } = header;
  if (header.ledger_id === 0 || header.tx_count > 0) return { provider_height, time };
  const renewed = next_provider_height > provider_height && header.next_signers === header.signers;
  return renewed ? { provider_height: next_provider_height, time } : { provider_height };
}

/** Returns the later set of two checkpoints, which is no older than either. */
export function merge(a: Checkpoint, b: Checkpoint): Checkpoint {
  const later = b.provider_height > a.provider_height ? b : a;
  return { ...later, time: parseTime(b.time) > parseTime(a.time) ? b.time : a.time };
}

/**
 * Proves that a set is the one that the provider made at a height. It asks for the block that made the set and not the
 * next, which the set signs, since that may not exist yet.
 */
export async function verifySet(
  checkpoint: Checkpoint,
  set: ValidatorSet,
  madeAt: number,
  provider: FetchHeader,
): Promise<void> {
  const domain = { network: checkpoint.network, ledger_id: 0 };
  const maker = await fetchCertified(domain, Math.max(madeAt, 1), provider);
  const start = { height: checkpoint.provider_height + 1, signers: new ValidatorSet(checkpoint.validators) };
  await reach(domain, start, maker, provider);
  if (set.hash !== (madeAt === 0 ? maker.header.signers : maker.header.next_signers)) {
    throw new Error(`the header's signers are not the provider's set after block ${madeAt}`);
  }
}

/**
 * Reports whether a header's signers hold over a third of a trusted set. It matches keys, never names, since whoever
 * made up the other set could give any key a trusted name.
 */
export function overlaps(trusted: ValidatorSet, signed: SignedHeader): boolean {
  return trusted.isOverThird(trusted.powerOf(new Set(claimedSigners(signed).map(({ key }) => key))));
}

function vouchesFor({ height, signers, signed }: Foothold, next: SignedHeader): boolean {
  const namesSigners = signed?.header.next_signers === next.signers.hash;
  const isChild = next.header.height + 1 === height && signed?.header.parent === next.certificate.block;
  return namesSigners || isChild || overlaps(signers, next);
}

/** Gains trust in a header at any distance, by first gaining it in the header halfway there. */
async function reach(domain: Domain, start: Foothold, target: SignedHeader, provider: FetchHeader): Promise<void> {
  const pending = [target];
  let here = start;
  let fetches = 0;
  for (let next = pending.at(-1); next; next = pending.at(-1)) {
    const { height } = next.header;
    if (vouchesFor(here, next)) {
      here = { height, signers: next.signers, signed: pending.pop() };
      continue;
    }
    const distance = Math.abs(height - here.height);
    if (distance === 0 || (distance === 1 && here.signed)) {
      throw new Error(`header ${height} does not belong with the trusted height ${here.height}`);
    }
    if (++fetches > maxFetches) throw new Error("the validator set has moved too far; start from a nearer checkpoint");
    // Neighbours are tied by hashes, however much the set changed. That takes the header of the trusted height.
    pending.push(
      await fetchCertified(domain, distance === 1 ? here.height : Math.floor((here.height + height) / 2), provider),
    );
  }
}

async function fetchCertified(domain: Domain, height: number, provider: FetchHeader): Promise<SignedHeader> {
  const signed = await provider(height);
  if (signed.header.height !== height) throw new Error(`asked for header ${height} and got ${signed.header.height}`);
  verifyCertificate(domain, signed);
  return signed;
}
