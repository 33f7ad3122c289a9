import { Moment } from "../chain/time.js";

/** How long a proven answer is used again. From half of that on, using it starts its renewal. */
const keptMs = 5000;

/** The time that a proof took is added, since slow blocks would use up all of it. Two of the slowest are the most. */
const slowestProofMs = 20_000;

interface Run<T> {
  /** Not after the moment when its nonce was drawn. */
  began: Moment;
  answer: Promise<T>;
}

/**
 * A question whose proof takes a block or two. Callers share one, and it goes on if they give up. So a caller
 * whose deadline is too short gets the same answer as any other, at its next call.
 */
export class Inquiry<T> {
  readonly #prove: () => Promise<T>;
  readonly #holdsForMs: () => number;
  #running: Run<T> | undefined;
  #kept: { began: Moment; tookMs: number; value: T } | undefined;

  /** `holdsForMs` is for an answer that may change sooner than usual. */
  constructor(prove: () => Promise<T>, holdsForMs = () => keptMs) {
    [this.#prove, this.#holdsForMs] = [prove, holdsForMs];
  }

  get keptMs(): number {
    return Math.min(keptMs, this.#holdsForMs());
  }

  /** Returns an answer that held at most `keptMs` ago, unless `isUsable` rejects the one that is kept. */
  async recent(isUsable: (value: T, began: Moment) => boolean = () => true): Promise<T> {
    const kept = this.#kept;
    const ageMs = kept ? kept.began.ageMs - kept.tookMs : 0;
    if (!kept || ageMs > this.keptMs || !isUsable(kept.value, kept.began)) return this.#join();
    if (ageMs > this.keptMs / 2) void this.#join();
    return kept.value;
  }

  /** Starts a new proof, whose answer is then kept. */
  start(prove = this.#prove): Promise<T> {
    const run = { began: new Moment(), answer: prove() };
    const keep = (value: T) => {
      if (this.#kept && run.began.isBefore(this.#kept.began)) return;
      this.#kept = { began: run.began, tookMs: Math.min(run.began.ageMs, slowestProofMs), value };
    };
    const end = () => {
      if (this.#running === run) this.#running = undefined;
    };
    this.#running = run;
    run.answer.then(end, end);
    run.answer.then(keep, () => {});
    return run.answer;
  }

  #join(): Promise<T> {
    return this.#running && this.#running.began.ageMs <= this.keptMs ? this.#running.answer : this.start();
  }
}
