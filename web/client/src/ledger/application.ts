import { checkRequest, type Description, describedOperation } from "../application/schema.js";
import { Writer } from "../chain/codec.js";
import { digestOf } from "../chain/hash.js";
import { verifySignature } from "../chain/key.js";
import type { Validator } from "../chain/set.js";
import type { Operation } from "../chain/transaction.js";
import { UnreachableError } from "../errors.js";
import type { Attempt } from "../nodes/nodes.js";
import type { Cancellable } from "../nodes/waiting.js";
import type { Source } from "../verify/history.js";
import { latestHeader } from "../verify/latest.js";

/** Bounds the signatures that are checked of one node, which has two keys around a rotation. */
const mostEndorsements = 4;

interface Queryable {
  query<T>(name: string, request: unknown, options: Cancellable): Promise<T>;
  queryUnverified<T>(name: string, request: unknown, options: Cancellable): Promise<T>;
}

/** A ledger's operations and queries, by name. Get one from Ledger.application. */
export class Application {
  readonly #ledger: Queryable;

  constructor(
    ledger: Queryable,
    readonly description: Description,
  ) {
    this.#ledger = ledger;
  }

  /** Makes an operation to sign. An ArgumentError names the field that is wrong, missing or unknown. */
  operation(name: string, values: unknown = {}): Operation {
    return describedOperation(this.description, name, values);
  }

  /** Is Ledger.query, which first checks the request as `operation` does. */
  async query<T>(name: string, request: unknown = {}, options: Cancellable = {}): Promise<T> {
    checkRequest(this.description, name, request);
    return this.#ledger.query<T>(name, request, options);
  }

  /** Is Ledger.queryUnverified, which first checks the request as `operation` does. */
  async queryUnverified<T>(name: string, request: unknown = {}, options: Cancellable = {}): Promise<T> {
    checkRequest(this.description, name, request);
    return this.#ledger.queryUnverified<T>(name, request, options);
  }
}

/**
 * A false description could reorder the arguments that a key signs. So validators with over a third of the power must
 * have signed it, and every node is asked for its signature.
 */
export async function fetchDescription(source: Source, signal?: AbortSignal): Promise<Description> {
  const { header, signers } = await latestHeader(source, signal);
  const endorsers = new Map<string, Set<Validator>>();
  let most = 0;
  const askForEndorsed = async ({ service, options }: Attempt) => {
    const { descriptionJson, endorsements } = await service.getApplication({}, options);
    const signed = new Writer().hash(header.network).uint(header.ledger_id).string(descriptionJson);
    const digest = digestOf("description", signed.finish());
    const members = endorsers.get(digest.join()) ?? new Set();
    endorsers.set(digest.join(), members);
    for (const { key, signature } of endorsements.slice(0, mostEndorsements)) {
      const member = signers.members.find((one) => one.key === key);
      if (member && verifySignature(key, digest, signature)) members.add(member);
    }
    const power = [...members].reduce((sum, member) => sum + member.power, 0);
    most = Math.max(most, power);
    if (!signers.isOverThird(power)) throw new Error("too few have signed its description");
    return JSON.parse(descriptionJson) as Description;
  };
  return source.nodes.askAll(askForEndorsed, signal).catch((cause: unknown) => {
    signal?.throwIfAborted();
    throw new UnreachableError(
      `no description of ${source.name}'s application is signed by over a third of its power, only by ${most} of ` +
        `${signers.power}; the profile must reach that many validators, of release 0.3.0 or later, or else pass your own`,
      { cause },
    );
  });
}
