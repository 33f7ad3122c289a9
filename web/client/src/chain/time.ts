/** Writes milliseconds since 1970 in RFC 3339, as receipts and profiles hold them. */
export function formatTime(ms: number | bigint): string {
  return new Date(Number(ms)).toISOString();
}

/** Reads what formatTime wrote, and nothing else. */
export function parseTime(text: string): number {
  const ms = Date.parse(text);
  if (Number.isNaN(ms) || formatTime(ms) !== text) throw new RangeError("a time is like 2027-01-05T12:00:00.000Z");
  return ms;
}

const unitsMs: Record<string, number> = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

/** Reads a period such as "500ms", "1m30s", "21d" or "never" into milliseconds. */
export function parsePeriod(text: string): number {
  if (text === "never") return Number.POSITIVE_INFINITY;
  const terms = [...text.matchAll(/(\d+(?:\.\d+)?)(ms|[smhd])/gy)];
  if (terms.length === 0 || terms.map(([term]) => term).join("") !== text) {
    throw new RangeError(`"${text}" is not a period such as 20s, 2m or 21d`);
  }
  return terms.reduce((sum, [, count, unit = ""]) => sum + Number(count) * (unitsMs[unit] ?? 0), 0);
}

/** A moment in this program's life. */
export class Moment {
  readonly #steadyMs = performance.now();
  readonly #wallMs = Date.now();

  /** How long ago it was, at most. The wall clock can be set back, and the steady one stops while a machine sleeps. */
  get ageMs(): number {
    return Math.max(performance.now() - this.#steadyMs, Date.now() - this.#wallMs);
  }

  isBefore(other: Moment): boolean {
    return this.#steadyMs < other.#steadyMs;
  }
}

/** Says whether a block's time is worth a second look. The clock may be wrong, so nothing else may follow from this. */
export const isOldMs = (timeMs: number, afterMs = 5000) => Math.abs(Date.now() - timeMs) > afterMs;
