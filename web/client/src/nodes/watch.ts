import type { Progress } from "../gen/harbor/v1/ledger_pb.js";
import type { Attempt } from "./nodes.js";
import type { Service } from "./service.js";

/** How long a node that holds a transaction may have nothing to say. */
const heartbeatMs = 300;

/** How late a node may be beyond its round trip, and the round trip that is assumed until one is measured. */
const slackMs = 200;
const assumedRoundTripMs = 300;

/** Bounds what a node can earn by being slow. */
const longestRoundTripMs = 1500;
const mostDoublings = 3;

/** A page that was busy gets this long to read what came meanwhile. */
const lastChanceMs = 20;

const roundTripsMs = new WeakMap<Service, number>();

/**
 * Hands a transaction to a node and yields the node's news of it. It throws if the node falls silent. The time that
 * this takes doubles with each of `rounds`, so that a slow link gets through in the end.
 */
export async function* watch({ service, options }: Attempt, tx: Uint8Array, rounds: number): AsyncGenerator<Progress> {
  const stopper = new AbortController();
  const signal = AbortSignal.any([stopper.signal, ...(options.signal ? [options.signal] : [])]);
  let timer: ReturnType<typeof setTimeout> | undefined;
  const expectWithin = (ms: number) => {
    const giveUp = () => stopper.abort(new Error("the node does not answer"));
    timer = setTimeout(
      () => {
        timer = setTimeout(giveUp, lastChanceMs);
      },
      (ms + slackMs) * 2 ** Math.min(rounds, mostDoublings),
    );
  };
  const [started, knownMs] = [performance.now(), roundTripsMs.get(service)];
  try {
    // A connection that has closed since costs one more round trip.
    expectWithin(knownMs === undefined ? assumedRoundTripMs : 2 * knownMs);
    for await (const progress of service.watch({ transactions: [tx], heartbeatMs }, { signal })) {
      clearTimeout(timer);
      if (progress.answersRequest) {
        const tookMs = Math.min(performance.now() - started, longestRoundTripMs);
        roundTripsMs.set(service, (tookMs + 3 * (knownMs ?? tookMs)) / 4);
      }
      yield progress;
      expectWithin(heartbeatMs);
    }
  } finally {
    clearTimeout(timer);
    stopper.abort();
  }
}
