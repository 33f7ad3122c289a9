// Has a ledger's own nodes prove which block is its newest.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { ValidatorSet } from "../chain/set.js";
import { DoubtedSetError, decide, type Newest, type Proof } from "../light/standing.js";
import { type Attempt, callTimeoutMs, checkServes } from "../nodes/nodes.js";
import type { History, Source } from "../verify/history.js";

/** A proof takes up to two blocks. A node gets three, and never less than this. */
const shortestWaitMs = 5000;
const longestIntervalMs = 10_000;

/** A node holds the call until a block comes, and so does one that is stuck. */
const pace = { heldMs: 1000, repeats: 3 };

const maturityPeriodsMs = new WeakMap<History, number>();

/**
 * Returns the least time from a block within the lease to a retirement, as a node last reported it. On a devnet that is
 * seconds. A false one only makes the client ask more often, once a second at most.
 */
export const reportedMaturityMs = ({ history }: Source) =>
  Math.max(maturityPeriodsMs.get(history) ?? Number.POSITIVE_INFINITY, 1000);

/** Proves that no block above some height was final when this was called. It throws UnreachableError if no node does. */
export async function proveNewest(source: Source, signal?: AbortSignal): Promise<Newest> {
  const { nodes, history } = source;
  const nonce = bytesToHex(randomBytes(32));
  const { settings } = await nodes.ask((attempt) => checkServes(attempt, history.domain), signal);
  maturityPeriodsMs.set(history, Number(settings?.maturityPeriodMs ?? 0));
  const waitMs = Math.max(3 * Math.min(Number(settings?.blockIntervalMs ?? 0), longestIntervalMs), shortestWaitMs);
  const prove = async (attempt: Attempt) =>
    judge(source, nonce, await fetchProof(source, attempt, { nonce, waitMs }), attempt.options.signal);
  return nodes.ask(prove, signal, pace);
}

async function fetchProof({ history }: Source, attempt: Attempt, request: { nonce: string; waitMs: number }) {
  const { service, options } = attempt;
  const answer = await service.getStanding(request, { ...options, timeoutMs: request.waitMs + callTimeoutMs });
  const block = await history.believe(attempt, answer.block);
  const { height, next_signers } = block.header;
  const needsNext = answer.whereabouts.length > 0 && next_signers !== block.signers.hash;
  const next = needsNext && (await service.getValidators({ height: BigInt(height + 1) }, options));
  return {
    block,
    next: next ? new ValidatorSet(next.validators) : block.signers,
    trail: answer.trail.map(({ before, after }) => ({ before: bytesToHex(before), after: bytesToHex(after) })),
    whereabouts: answer.whereabouts.map((one) => ({
      ...one,
      height: Number(one.height),
      signature: bytesToHex(one.signature),
    })),
  } satisfies Proof;
}

/** Decides, and has the provider settle any doubt about a set. There are two sets, and each is doubted once at most. */
async function judge({ id, history }: Source, nonce: string, proof: Proof, signal?: AbortSignal): Promise<Newest> {
  const { header, signers } = proof.block;
  const sets = {
    signers: [signers, header.provider_height],
    next: [proof.next ?? signers, header.next_provider_height],
  } as const;
  for (const liable: string[] = []; ; ) {
    try {
      return {
        standing: decide({ ledger_id: id, nonce, checkpoint: history.trust.checkpoint, liable }, proof),
        header,
        holdsNonce: proof.whereabouts.length === 0,
      };
    } catch (doubt) {
      if (!(doubt instanceof DoubtedSetError)) throw doubt;
      const [set, madeAt] = sets[doubt.set];
      await history.trust.verifyLiable(history, set, madeAt, signal);
      liable.push(set.hash);
    }
  }
}
