// Where a ledger that makes no more blocks has ended, by the same rules as the Go client.

import { bytesToHex } from "@noble/hashes/utils.js";
import { Code, ConnectError } from "./api.js";
import { Writer } from "./chain/codec.js";
import { digestOf } from "./chain/hash.js";
import { type Header, hashHeader, verifyCertificate } from "./chain/header.js";
import { verifySignature } from "./chain/key.js";
import { ValidatorSet } from "./chain/set.js";
import { UndecidedError, UndoneError } from "./errors.js";
import type { Lineage } from "./lineage.js";
import { required, signedHeaderOf } from "./messages.js";
import { askUnlessLive, findState, newestOf, type Source } from "./newest.js";
import type { Attempt } from "./nodes.js";
import type { Receipt } from "./receipt.js";

/** Returns the set that a header names as its next signers, which a node says signs that height. */
async function nextSigners({ service, options }: Attempt, header: Header, height: number): Promise<ValidatorSet> {
  const set = new ValidatorSet((await service.getValidators({ height: BigInt(height) }, options)).validators);
  if (set.hash !== header.next_signers) throw new Error(`it sent a false validator set for height ${height}`);
  return set;
}

/**
 * Reports whether a node holds a later block that the header's next signers have certified. If they are no longer
 * liable that block proves nothing, but the header must not pass for the ledger's last.
 */
export async function isFollowed({ nodes, history }: Source, header: Header, signal?: AbortSignal): Promise<boolean> {
  const askForLater = async (attempt: Attempt) => {
    const { service, options } = attempt;
    const { block } = await service.getHeader({ height: BigInt(header.height + 1) }, options).catch((cause) => {
      if (cause instanceof ConnectError && cause.code === Code.OutOfRange) return service.getHeader({}, options);
      throw cause;
    });
    const height = Number(block?.header?.height);
    if (!(height > header.height)) throw new Error("it has no later block");
    verifyCertificate(
      history.domain,
      signedHeaderOf(required(block, "block"), await nextSigners(attempt, header, height)),
    );
  };
  return (await nodes.survey(askForLater, signal)).length > 0;
}

/** Reports whether every quorum of a set holds over a third of a trusted one, by the trust in each name. */
function coversAmong(trusted: ValidatorSet, set: ValidatorSet, trust: Map<string, number>): boolean {
  const members = set.members.map(({ name, power }) => ({ power: BigInt(power), trust: BigInt(trust.get(name) ?? 0) }));
  // The worst quorum starts with those who bring the least trust for their power.
  members.sort((a, b) => Number(a.trust * b.power - b.trust * a.power));
  let [lacking, held] = [(2n * BigInt(set.power)) / 3n + 1n, 0n];
  for (const { power, trust } of members) {
    const taken = power < lacking ? power : lacking;
    [lacking, held] = [lacking - taken, held + (trust * taken) / power];
  }
  return trusted.isOverThird(Number(held));
}

/** Reports whether validators who still have their stake have signed that no block can follow a header. */
async function isClosedAt({ nodes, history }: Source, header: Header, signal?: AbortSignal): Promise<boolean> {
  const statuses = await nodes.survey(({ service, options }) => service.getStatus({}, options), signal);
  // Each node gets one try for each key, which bounds what a liar costs.
  const offers = statuses.map(({ node }) => new Map(node?.closings.map(({ key, signature }) => [key, signature])));
  if (offers.every(({ size }) => size === 0)) return false;
  const set = await nodes.askOnce((attempt) => nextSigners(attempt, header, header.height + 1), signal);
  const signed = new Writer().hash(header.network).uint(header.ledger_id).hash(hashHeader(header));
  const digest = digestOf("closing", signed.finish());
  const hasClosed = (key: string) =>
    offers.some((offer) => {
      const signature = offer.get(key);
      return signature?.length === 64 && verifySignature(key, digest, bytesToHex(signature));
    });
  const closers = set.members.filter(({ key }) => hasClosed(key));
  if (!set.isQuorum(closers.reduce((sum, { power }) => sum + power, 0))) return false;
  // A validator that has changed its key counts once the new one has signed too.
  const trusted = new ValidatorSet(history.trust.checkpoint.validators);
  const staked = trusted.members.filter(({ name, key }) =>
    closers.some((closer) => closer.name === name && (closer.key === key || hasClosed(key))),
  );
  return coversAmong(trusted, set, new Map(staked.map(({ name, power }) => [name, power])));
}

/** Returns the last height that can ever count on a ledger, if a takeover or its own validators prove one. */
export async function findEnd(source: Source, lineage: Lineage, signal?: AbortSignal): Promise<number | undefined> {
  if (source.id === 0 || (await findState(source, signal)) !== "stopped") return undefined;
  const { takeover, reached } = (await lineage.endBriefly(source, signal)) ?? {};
  if (takeover?.lastHeight !== undefined || reached === undefined) return takeover?.lastHeight;
  const { header } = await newestOf(source, signal);
  if (header.height < reached) return undefined;
  const isLast = (await isClosedAt(source, header, signal)) && !(await isFollowed(source, header, signal));
  return isLast ? header.height : undefined;
}

/** Throws if a takeover has undone a success, or if that cannot be told. A ledger that runs is usable without the provider. */
export async function checkKept(
  source: Source,
  lineage: Lineage,
  receipt: Receipt,
  signal?: AbortSignal,
): Promise<void> {
  if (source.id === 0 || receipt.status !== "succeeded") return;
  const findTakeover = async () => {
    await lineage.lookForSuccessor(source, signal);
    if ((await findState(source, signal)) === "live") return undefined;
    return (await askUnlessLive(source, (either) => lineage.endOf(source, either), signal))?.takeover;
  };
  const takeover = await findTakeover().catch((cause: unknown) => {
    throw new UndecidedError(receipt.id, cause);
  });
  if (takeover?.lastHeight !== undefined && receipt.height > takeover.lastHeight) {
    throw new UndoneError(receipt.id, takeover.successor);
  }
}
