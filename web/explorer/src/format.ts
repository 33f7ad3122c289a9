// Numbers and times as people read them.

const exactFormat = new Intl.NumberFormat("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const listFormat = new Intl.ListFormat("en-GB");

/** Writes a number exactly, with its thousands set apart. */
export const exact = (value: number | bigint) => exactFormat.format(value);

/** Returns the sign of a change. Zero has none. */
export const signOf = (change: number | bigint) => (change > 0 ? "+" : change < 0 ? "-" : "");

/** Writes an amount in units, and as the issuer writes it, each after any sign. */
export function written(amount: number | bigint, issue: { decimals: number; symbol: string }, sign = ""): string {
  const { decimals, symbol } = issue;
  if (decimals === 0) return `${sign}${exact(amount)} ${symbol}`;
  const digits = String(amount).padStart(decimals + 1, "0");
  const decimal = `${exact(BigInt(digits.slice(0, -decimals)))}.${digits.slice(-decimals)} ${symbol}`;
  return `${sign}${exact(amount)} (${sign}${decimal.trim()})`;
}

/** Writes a number in three digits, as 1.25M. */
export const compact = (value: number) => compactFormat.format(value);

/** Writes a count with its noun, as "1 block" or "2 blocks". */
export const counted = (count: number, noun: string) => `${exact(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Writes a part of a whole as a percentage. */
export const percent = (part: number, whole: number, decimals = 1) =>
  `${((100 * part) / (whole || 1)).toFixed(decimals)}%`;

/** Writes names as "a, b and c", and counts those past the third. */
export function listed(names: readonly string[]): string {
  return listFormat.format(names.length > 4 ? [...names.slice(0, 3), `${names.length - 3} more`] : names);
}

/** Writes every name, as "a, b and c". */
export const allListed = (names: readonly string[]) => listFormat.format(names);

/** Writes a span in its two largest units, as "3 h 20 min". */
export function span(ms: number): string {
  const seconds = Math.round(Math.max(ms, 0) / 1000);
  const parts: [number, string][] = [
    [Math.floor(seconds / 86_400), "d"],
    [Math.floor(seconds / 3600) % 24, "h"],
    [Math.floor(seconds / 60) % 60, "min"],
    [seconds % 60, "s"],
  ];
  const largest = parts.findIndex(([count]) => count > 0);
  if (largest < 0) return "0 s";
  return parts
    .slice(largest, largest + 2)
    .filter(([count]) => count > 0)
    .map((part) => part.join(" "))
    .join(" ");
}

/** Writes a moment by its distance from now. */
export function relative(ms: number): string {
  const ahead = ms - Date.now();
  if (Math.abs(ahead) < 1500) return "now";
  return ahead > 0 ? `in ${span(ahead)}` : `${span(-ahead)} ago`;
}

/** Writes a moment in UTC, to the millisecond. */
export const timestamp = (ms: number) => new Date(ms).toISOString().replace("T", " ").replace("Z", " UTC");

/** Shortens a hash, id or address to its two ends. */
export const abridged = (text: string) => (text.length > 20 ? `${text.slice(0, 8)}…${text.slice(-5)}` : text);

/** Writes a code such as double_sign as words. */
export const worded = (code: string) => code.replaceAll("_", " ");

/** Adds up one number of each item. */
export function sum<T>(items: readonly T[], value: (item: T) => number): number {
  return items.reduce((total, item) => total + value(item), 0);
}
