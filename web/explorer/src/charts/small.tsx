// Charts that fit in a table's cell. Each stretches to the size that its place gives it.

import { type Beat, gapsOf, paceWindow } from "../data/pace.js";
import { exact } from "../format.js";

const clamp = (share: number) => Math.min(Math.max(share, 0), 1);

/** A share from 0 to 1, as a bar. */
export function Meter({ share, tone = "" }: { share: number; tone?: string }) {
  return (
    <span class={`meter ${tone}`}>
      <span style={{ width: `${100 * clamp(share)}%` }} />
    </span>
  );
}

/** The transactions of each of the newest blocks, on a scale from zero. */
export function RateChart({ beats }: { beats: readonly Beat[] }) {
  const most = Math.max(...beats.map((beat) => beat.transactions), 1);
  const start = paceWindow - beats.length;
  const line = beats.map((beat, index) => `${start + index},${96 - (90 * beat.transactions) / most}`).join(" ");
  return (
    <svg class="spark" viewBox={`0 0 ${paceWindow - 1} 100`} preserveAspectRatio="none" role="img">
      <title>Transactions in each of the last {beats.length} blocks</title>
      <polygon points={`${start},100 ${line} ${paceWindow - 1},100`} />
      <polyline points={line} />
    </svg>
  );
}

/** The time that each of the newest blocks took. One on time is half high, and one that took twice that is marked. */
export function CadenceChart({ beats, intervalMs }: { beats: readonly Beat[]; intervalMs: number }) {
  const gaps = gapsOf(beats);
  return (
    <svg class="spark" viewBox={`0 0 ${paceWindow - 1} 100`} preserveAspectRatio="none" role="img">
      <title>The time from block to block</title>
      {gaps.map((gap, index) => {
        const height = 100 * clamp(gap / (2 * intervalMs));
        return (
          <rect
            key={index}
            class={gap > 2 * intervalMs ? "warn" : ""}
            x={paceWindow - 1 - gaps.length + index}
            y={100 - height}
            width="0.7"
            height={height}
          >
            <title>
              Block {exact(beats[index + 1]?.height ?? 0)}: {exact(gap)} ms
            </title>
          </rect>
        );
      })}
    </svg>
  );
}

const markTones: Record<string, string> = { "+": "full", "-": "none", " ": "out" };

/** One mark for each block, oldest first: attended, absent, or not in the set. */
export function Marks({ marks }: { marks: string }) {
  return (
    <span class="cells marks">
      {[...marks].map((mark, index) => (
        <span key={index} class={markTones[mark]} />
      ))}
    </span>
  );
}
