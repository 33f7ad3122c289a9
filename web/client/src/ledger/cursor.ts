/** A place among a ledger's events: in a block, after so many of its events. */
export interface Cursor {
  height: number;
  passed: number;
  /** From the hash of the last block that was read: that at `height`, or its parent if none of its events has passed. */
  mark?: string;
}

/** Returns the start of a block's hash, by which a cursor tells that block from one that has replaced it. */
export const markOf = (hash: string) => hash.slice(0, 8);

/** Writes a cursor. */
export const cursorAt = (ledger: number, height: number, passed = 0, mark?: string) =>
  `${height}:${passed}${mark === undefined ? "" : `:${mark}`}@${ledger}`;

/** Returns the height of the last block that a cursor has read. */
export const markedHeight = ({ height, passed }: Cursor) => (passed === 0 ? height - 1 : height);

/** Reads a cursor. Only the start may leave out its ledger: any other place would skip events on the wrong one. */
export function parseCursor(text: string): Cursor & { ledgerId?: number } {
  const parts = /^(\d{1,15}):(\d{1,10})(?::([0-9a-f]{8}))?(?:@(\d{1,9}))?$/.exec(text) ?? [];
  const [, height, passed, , ledgerId] = parts.map((part?: string) => (part === undefined ? undefined : Number(part)));
  if (height === undefined || passed === undefined) {
    throw new RangeError(`"${text.slice(0, 40)}" is not a cursor such as 12:3@2; copy one from an event`);
  }
  if (ledgerId === undefined && (height > 1 || passed > 0)) {
    throw new RangeError(
      `cursor ${text} has no ledger's id; add that of the ledger that it is from, as in ${text}@0 for the provider`,
    );
  }
  const place = { ledgerId, height: Math.max(height, 1), passed: height > 0 ? passed : 0 };
  return { ...place, mark: markedHeight(place) > 0 ? parts[3] : undefined };
}

/** Reports whether a cursor could only have come from a block after a height. */
export const isPast = ({ height, passed }: Cursor, last: number) => height > last + (passed === 0 ? 1 : 0);
