// A ledger's newest blocks, and the rate and cadence that they show.

import { sum } from "../format.js";
import type { Node } from "./network.js";
import type { Call } from "./poll.js";

/** How many of the newest blocks are kept. */
export const paceWindow = 40;

const rateBlocks = 10;

/** What the charts and lists need of a header. */
export interface Beat {
  height: number;
  timeMs: number;
  transactions: number;
  leader: string;
  round: number;
  /** The hash of its validator set, which the node then need not send. */
  signers: string;
}

/** Adds the headers that are new since the last reading. It reads no body. */
export async function readBeats({ service }: Node, call: Call, last: Beat[] = []): Promise<Beat[]> {
  const newest = last.at(-1);
  // One page must reach the newest block, also where blocks are quick.
  const blockMs = Math.min(paceOf(last)?.blockMs ?? 1000, 1000);
  const follows = newest !== undefined && Date.now() - newest.timeMs < paceWindow * blockMs;
  const status = follows ? undefined : await service.getStatus({}, call);
  const from = Math.max(
    (newest?.height ?? 0) + 1,
    Number(status?.height ?? 0) - paceWindow + 1,
    Number(status?.firstHeight ?? 0),
  );
  const page = await service.getBlocks(
    { fromHeight: BigInt(from), count: paceWindow, knownSigners: newest?.signers },
    call,
  );
  const beats = page.blocks.flatMap(({ block: { header, certificate } = {} }) =>
    header
      ? {
          height: Number(header.height),
          timeMs: Number(header.timeMs),
          transactions: header.txCount,
          leader: header.leader,
          round: certificate?.round ?? 0,
          signers: header.signers,
        }
      : [],
  );
  return [...(newest?.height === from - 1 ? last : []), ...beats].slice(-paceWindow);
}

/** Returns the time from each block to the next. */
export function gapsOf(beats: readonly Beat[]): number[] {
  return beats.slice(1).map((beat, index) => beat.timeMs - (beats[index]?.timeMs ?? 0));
}

/** Returns the transactions a second and the mean block time of the last ten blocks. */
export function paceOf(beats: readonly Beat[]): { rate: number; blockMs: number } | undefined {
  const recent = beats.slice(-rateBlocks - 1);
  if (recent.length < 2) return undefined;
  const elapsedMs = sum(gapsOf(recent), (gap) => gap);
  return {
    rate: (1000 * sum(recent.slice(1), (beat) => beat.transactions)) / elapsedMs,
    blockMs: elapsedMs / (recent.length - 1),
  };
}
