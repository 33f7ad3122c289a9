import type { CallOptions } from "@connectrpc/connect";
import { connect, type Service } from "./api.js";
import { CheckpointTooOldError, UnreachableError } from "./errors.js";

/** The longest that a node is asked to hold a call open for news. */
export const waitMs = 2000;

const callTimeoutMs = waitMs + 2000;
const pauseMs = 250;

/** The most nodes that are tried between two rests. */
const triesPerRest = 4;

/** Doubles a wait for each earlier round, twice at most, and adds up to half so that clients fall out of step. */
export function backOff(firstMs: number, rounds: number): number {
  return firstMs * 2 ** Math.min(rounds, 2) * (1 + Math.random() / 2);
}

/** How a client reaches nodes. */
export interface NodeOptions {
  /** How long a read goes on trying nodes. By default 10 s. */
  patienceMs?: number;
  /** Replaces the global fetch. */
  fetch?: typeof globalThis.fetch;
}

/** One try at one node. */
export interface Attempt {
  service: Service;
  /** The timeout and signal for each of its calls. */
  options: CallOptions;
}

/** The nodes of one ledger. Calls stay with one node for as long as it serves them well. */
export class Nodes {
  readonly #services: Service[];
  readonly #name: string;
  readonly patienceMs: number;
  #current = 0;

  constructor(name: string, urls: readonly string[], { patienceMs = 10_000, fetch }: NodeOptions) {
    this.#name = name;
    // The first is the user's choice. The rest are shuffled, so that its clients do not all move to the same one.
    this.#services = urls
      .map((url, index) => ({ url, place: index && Math.random() }))
      .sort((a, b) => a.place - b.place)
      .map(({ url }) => connect(url, fetch));
    this.patienceMs = patienceMs;
  }

  /** How many nodes there are. */
  get count(): number {
    return this.#services.length;
  }

  /** Starts a try at the node whose turn it is. */
  attempt(signal?: AbortSignal): Attempt {
    const service = this.#services[this.#current];
    if (!service) throw new UnreachableError(`the profile gives no node of ${this.#name}; add one to it`);
    return { service, options: { signal, timeoutMs: callTimeoutMs } };
  }

  /** Gives the turn to the next node, unless a concurrent call has done so already. */
  moveOn({ service }: Attempt): void {
    if (this.#services[this.#current] === service) this.#current = (this.#current + 1) % this.count;
  }

  /** Runs a read on one node after another until it returns. The read throws on an answer that does not verify. */
  async ask<T>(read: (attempt: Attempt) => Promise<T>, signal?: AbortSignal): Promise<T> {
    const deadline = Date.now() + this.patienceMs;
    for (let tries = 1; ; tries++) {
      const attempt = this.attempt(signal);
      try {
        return await read(attempt);
      } catch (cause) {
        signal?.throwIfAborted();
        if (cause instanceof CheckpointTooOldError) throw cause;
        this.moveOn(attempt);
        if (Date.now() > deadline)
          throw new UnreachableError(`no node of ${this.#name} gave a good answer; the last failed with ${cause}`, {
            cause,
          });
        await this.pauseAfter(tries);
      }
    }
  }

  /** Is ask for a read that may be hopeless, such as one about a forgery: each node gets one try. */
  async askOnce<T>(read: (attempt: Attempt) => Promise<T>, signal?: AbortSignal): Promise<T> {
    const deadline = Date.now() + this.patienceMs;
    for (let tries = 1; ; tries++) {
      const attempt = this.attempt(signal);
      try {
        return await read(attempt);
      } catch (cause) {
        this.moveOn(attempt);
        if (tries >= this.count || signal?.aborted || Date.now() > deadline) throw cause;
      }
    }
  }

  /** Rests after every few tries, and longer each time, so that nodes which fail at once are not flooded. */
  async pauseAfter(tries: number): Promise<void> {
    const rests = tries / Math.min(this.count, triesPerRest);
    if (Number.isInteger(rests)) await this.rest(Math.floor((tries - 1) / this.count));
  }

  /** Rests before the next call, after so many rounds of every node. */
  rest(rounds = 0): Promise<void> {
    return new Promise((resume) => setTimeout(resume, backOff(pauseMs, Math.min(rounds, 1))));
  }
}
