import { type CallOptions, createContextValues } from "@connectrpc/connect";
import type { Domain } from "../chain/header.js";
import { CheckpointTooOldError, UnreachableError } from "../errors.js";
import type { GetStatusResponse } from "../gen/harbor/v1/ledger_pb.js";
import { isTurnedAway } from "./gateway.js";
import { connect, type Service } from "./service.js";
import { onArrival } from "./transport.js";

/** The longest that a node is asked to hold a call open for news. */
export const waitMs = 2000;

/** How long a call may take, unless its answer keeps coming. */
export const callTimeoutMs = waitMs + 2000;
const pauseMs = 250;
/** It is 12 days. A call's timeout must be a whole number, and a timer of over 24 days fires at once. */
const longestPatienceMs = 2 ** 30;

/** How long a node may be silent before more are asked as well, and the most that are added at once. */
const hedgeMs = 600;
const widestHedge = 4;

/** The most nodes that are tried between two rests. */
const triesPerRest = 4;

/** Doubles a wait for each earlier round, twice at most, and adds up to half so that clients fall out of step. */
export function backOff(firstMs: number, rounds: number): number {
  return firstMs * 2 ** Math.min(rounds, 2) * (1 + Math.random() / 2);
}

/** Returns the options of calls that last for as long as their answers keep coming. */
function pacedOptions(signal: AbortSignal, arrived: (ageMs: number) => void): CallOptions {
  return { signal, timeoutMs: callTimeoutMs, contextValues: createContextValues().set(onArrival, arrived) };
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

/** Returns a node's status, unless it serves another ledger. A retired ledger's ports pass to a later one. */
export async function checkServes({ service, options }: Attempt, domain: Domain): Promise<GetStatusResponse> {
  const status = await service.getStatus({}, options);
  if (status.network !== domain.network || status.ledgerId !== domain.ledger_id) {
    throw new Error("it serves another ledger");
  }
  return status;
}

/** Asks one node, and throws on an answer that does not verify. It may run on several nodes at once. */
type Read<T> = (attempt: Attempt) => Promise<T>;

/** How a read treats silence. */
export interface Pace<T = unknown> {
  /** How long the read expects a node to hold its call. */
  heldMs?: number;
  /** How many more calls go out once every URL is asked and silent. A balancer may pass one to another node. */
  repeats?: number;
  /** Knows a true answer that is less than was asked for. Being small, it could outrun a whole one, so those on their way are awaited. */
  isPartial?: (value: T) => boolean;
}

/** Gives where the nodes are now. It returns the same array for as long as none has moved. */
export type Addresses = () => readonly string[];

/** The nodes of one ledger. Calls stay with one node for as long as it serves them well. */
export class Nodes {
  readonly #name: string;
  readonly #addresses: Addresses;
  readonly #fetch: NodeOptions["fetch"];
  readonly patienceMs: number;
  #urls: readonly string[] | undefined;
  #byUrl = new Map<string, Service>();
  /** Is replaced whole at a move, so a call can use one list throughout. */
  #services: readonly Service[] = [];
  #current = 0;

  constructor(name: string, urls: readonly string[] | Addresses, { patienceMs = 10_000, fetch }: NodeOptions) {
    this.#name = name;
    this.#addresses = typeof urls === "function" ? urls : () => urls;
    this.#fetch = fetch;
    this.patienceMs = Math.min(Math.ceil(patienceMs), longestPatienceMs);
  }

  /** The nodes as of now. One that has not moved stays the same object, and keeps its turn. */
  get services(): readonly Service[] {
    const urls = this.#addresses();
    if (urls === this.#urls) return this.#services;
    const inTurn = this.#services[this.#current];
    // The first is the user's choice. The rest are shuffled, so that its clients do not all move to the same one.
    const nodes = urls
      .map((url, index) => ({ url, place: index && Math.random() }))
      .sort((a, b) => a.place - b.place)
      .map(({ url }) => [url, this.#byUrl.get(url) ?? connect(url, this.#fetch)] as const);
    [this.#urls, this.#byUrl, this.#services] = [urls, new Map(nodes), nodes.map(([, service]) => service)];
    this.#current = inTurn ? Math.max(this.#services.indexOf(inTurn), 0) : 0;
    return this.#services;
  }

  /** How many nodes there are. */
  get count(): number {
    return this.services.length;
  }

  /** Starts a try at the node whose turn it is. No other is asked beside it, so its answers earn no time. */
  attempt(signal?: AbortSignal): Attempt {
    return { service: this.#serviceAt(this.services, this.#current), options: { signal, timeoutMs: callTimeoutMs } };
  }

  #serviceAt(services: readonly Service[], place: number): Service {
    const service = services[place % services.length];
    if (!service) throw new UnreachableError(`the profile gives no node of ${this.#name}; add one to it`);
    return service;
  }

  /** Gives the turn to the next node, unless a concurrent call has done so already. */
  moveOn({ service }: Attempt): void {
    if (this.#services[this.#current] === service) this.#current = (this.#current + 1) % this.#services.length;
  }

  /** Returns the first good answer of any node. */
  async ask<T>(read: Read<T>, signal?: AbortSignal, pace: Pace<T> = {}): Promise<T> {
    const deadline = performance.now() + this.patienceMs;
    for (let rounds = 0; ; rounds++) {
      try {
        return await this.#askAround(read, deadline, pace, signal);
      } catch (cause) {
        signal?.throwIfAborted();
        if (cause instanceof CheckpointTooOldError || this.count === 0) throw cause;
        if (performance.now() > deadline)
          throw new UnreachableError(`no node of ${this.#name} gave a good answer; the last failed with ${cause}`, {
            cause,
          });
        await this.rest(rounds);
      }
    }
  }

  /** Is ask for a read that may be hopeless, such as one about a forgery: each node gets one try. */
  askOnce<T>(read: Read<T>, signal?: AbortSignal): Promise<T> {
    return this.#askAround(this.#pastProxies(read), performance.now() + this.patienceMs, {}, signal);
  }

  /** Asks every node at once, and returns the first good answer. Each gets one try. */
  async askAll<T>(read: Read<T>, signal?: AbortSignal): Promise<T> {
    const [stopper, patientRead] = [new AbortController(), this.#pastProxies(read)];
    const readAt = (service: Service) => {
      const either = AbortSignal.any([stopper.signal, ...(signal ? [signal] : [])]);
      return patientRead({ service, options: { signal: either, timeoutMs: this.patienceMs } });
    };
    try {
      return await Promise.any(this.services.map(readAt));
    } finally {
      stopper.abort();
    }
  }

  /** A call that a proxy turned away has not reached its node, and so does not use up the node's one try. */
  #pastProxies<T>(read: Read<T>): Read<T> {
    const deadline = performance.now() + this.patienceMs;
    return async (attempt) => {
      for (let rounds = 0; ; rounds++) {
        try {
          return await read(attempt);
        } catch (error) {
          if (!isTurnedAway(error) || performance.now() > deadline) throw error;
          await this.rest(rounds);
          attempt.options.signal?.throwIfAborted();
        }
      }
    };
  }

  /**
   * Asks nodes until each has failed once: the next as soon as one fails, and two more, then four at a time, while they are silent.
   * An answer that goes on arriving may be junk, so meanwhile those that failed without one are asked again, in turn.
   * If several sent at length and none finished, they may have starved each other. Then it asks once more, `alone`.
   */
  async #askAround<T>(read: Read<T>, deadline: number, pace: Pace<T>, signal?: AbortSignal, alone = false): Promise<T> {
    signal?.throwIfAborted();
    const { services } = this;
    const [first, stopper, lengthy] = [this.#current, new AbortController(), new Set<number>()];
    const passTurnTo = (place: number) => {
      if (services === this.#services) this.#current = place % services.length || 0;
    };
    const cancel = () => stopper.abort(signal?.reason);
    let [asked, failed, width] = [0, 0, 1];
    let [askedAt, heardAt, slowWaitMs] = [0, 0, callTimeoutMs];
    let askedAgainAt = 0;
    const unreached: number[] = [];
    let partial: { place: number; value: T } | undefined;
    let hedge: ReturnType<typeof setTimeout> | undefined;
    const answer = new Promise<{ place: number; value: T }>((resolve, reject) => {
      const mayAskMore = (repeats = 0) =>
        asked < services.length + repeats && performance.now() <= deadline && !stopper.signal.aborted;
      const widen = () => {
        // More copies of an answer that is on its way would only share its link.
        const leftMs = heardAt + hedgeMs - performance.now();
        if (leftMs > 0) {
          hedge = setTimeout(widen, leftMs);
          return;
        }
        width = Math.min(2 * width, widestHedge);
        for (let added = 0; added < width && mayAskMore(pace.repeats); added++) askNext();
      };
      // The node may be slow and not the link, so one more is asked, ever more seldom.
      const arrived = (place: number, ageMs: number) => {
        heardAt = performance.now();
        if (ageMs < callTimeoutMs) return;
        lengthy.add(place);
        if (heardAt - askedAgainAt >= callTimeoutMs) askAgain();
        if (alone || heardAt - askedAt < slowWaitMs || asked >= services.length) return;
        slowWaitMs *= 2;
        askNext();
      };
      const askAt = (place: number, onFailure?: (cause: unknown) => void) => {
        const options = pacedOptions(stopper.signal, (ageMs) => arrived(place, ageMs));
        read({ service: this.#serviceAt(services, place), options }).then(
          (value) => {
            if (!pace.isPartial?.(value)) return resolve({ place, value });
            partial = { place, value };
            onFailure?.(undefined);
          },
          (cause: unknown) => {
            if (!lengthy.has(place)) unreached.push(place);
            if (cause instanceof CheckpointTooOldError) reject(cause);
            else onFailure?.(cause);
          },
        );
      };
      const askAgain = () => {
        const place = unreached.shift();
        if (place === undefined) return;
        askedAgainAt = performance.now();
        askAt(place);
      };
      const askNext = () => {
        const place = first + asked++;
        askedAt = performance.now();
        clearTimeout(hedge);
        // It runs on after an answer, since a false one can make its check wait for what no node has.
        hedge = setTimeout(widen, (pace.heldMs ?? 0) + hedgeMs);
        const onFailure = (cause: unknown) => {
          failed++;
          if (partial && failed === asked) resolve(partial);
          else if (mayAskMore()) askNext();
          else if (failed === asked) reject(cause);
        };
        askAt(place, onFailure);
      };
      stopper.signal.addEventListener("abort", () => reject(stopper.signal.reason));
      signal?.addEventListener("abort", cancel);
      askNext();
    });
    try {
      const { place, value } = await answer;
      if (place !== first) passTurnTo(place);
      return value;
    } catch (cause) {
      // The next call starts with those that this one did not get to.
      if (this.#current === first) passTurnTo(first + asked);
      if (alone || lengthy.size < 2 || cause instanceof CheckpointTooOldError) throw cause;
    } finally {
      clearTimeout(hedge);
      signal?.removeEventListener("abort", cancel);
      stopper.abort();
    }
    // The first may be what is slow, so the turn goes round from one such failure to the next.
    if (asked === services.length) passTurnTo(first + 1);
    return this.#askAround(read, performance.now() + this.patienceMs, pace, signal, true);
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
