// The canonical encoding behind everything that Harbor hashes or signs. Package codec in Go defines it.

import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

const strictUtf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Writes values in the canonical encoding. A struct is its fields in order. */
export class Writer {
  readonly #parts: Uint8Array[] = [];

  /** Writes a uint8. */
  byte(value: number): this {
    if (!Number.isInteger(value) || value < 0 || value > 255) throw new RangeError(`${value} is not a byte`);
    return this.raw(Uint8Array.of(value));
  }

  /** Writes a wider unsigned number as LEB128. */
  uint(value: number | bigint): this {
    if (value < 0 || (typeof value !== "bigint" && !Number.isSafeInteger(value))) {
      throw new RangeError(`${value} is not a whole number from 0 to 2^53-1`);
    }
    const groups: number[] = [];
    let rest = BigInt(value);
    for (; rest > 127n; rest >>= 7n) groups.push(Number(rest & 127n) | 128);
    return this.raw(Uint8Array.of(...groups, Number(rest)));
  }

  /** Writes an array of bytes, which has no length prefix. */
  raw(bytes: Uint8Array): this {
    this.#parts.push(bytes);
    return this;
  }

  /** Writes a hash, key or id that is given in hexadecimal. */
  hash(text: string): this {
    return this.raw(parseHex(text, 32));
  }

  /** Writes a slice of bytes. */
  bytes(bytes: Uint8Array): this {
    return this.uint(bytes.length).raw(bytes);
  }

  /** Writes a string. */
  string(text: string): this {
    const bytes = new TextEncoder().encode(text);
    if (strictUtf8.decode(bytes) !== text) throw new TypeError("the text is not a well-formed string");
    return this.bytes(bytes);
  }

  /** Writes a slice. */
  list<T>(items: readonly T[], write: (item: T) => void): this {
    this.uint(items.length);
    for (const item of items) write(item);
    return this;
  }

  /** Returns all that was written. */
  finish(): Uint8Array {
    return concatBytes(...this.#parts);
  }
}

/** Puts a map's entries in the order of their names' bytes, as Go does. JavaScript's own order is by UTF-16 units. */
export function sortedByName<T>(entries: [string, T][]): [string, T][] {
  const order = (name: string) => bytesToHex(new TextEncoder().encode(name));
  return [...entries].sort(([a], [b]) => (order(a) < order(b) ? -1 : 1));
}

/** Reads what a Writer wrote, and refuses any other encoding of the same value. */
export class Reader {
  #rest: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#rest = bytes;
  }

  /** Reads a uint8. */
  byte(): number {
    return this.raw(1)[0] ?? 0;
  }

  /** Reads a LEB128 number below 2^53. */
  uint(): number {
    let value = 0;
    for (let shift = 0; shift < 56; shift += 7) {
      const group = this.byte();
      value += (group & 127) * 2 ** shift;
      if (group > 127) continue;
      if ((group > 0 || shift === 0) && Number.isSafeInteger(value)) return value;
      break;
    }
    throw new RangeError("a number is too large, or not in its shortest form");
  }

  /** Reads a uint64 of any size. */
  bigint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 7n) {
      const group = this.byte();
      value |= BigInt(group & 127) << shift;
      if (group > 127) continue;
      if ((group > 0 || shift === 0n) && value >> 64n === 0n) return value;
      break;
    }
    throw new RangeError("a number is too large, or not in its shortest form");
  }

  /** Reads an array of bytes. */
  raw(length: number): Uint8Array {
    if (length > this.#rest.length) throw new RangeError("the encoding ends early");
    const taken = this.#rest.subarray(0, length);
    this.#rest = this.#rest.subarray(length);
    return taken;
  }

  /** Reads a hash, key or id, as hexadecimal. */
  hash(): string {
    return this.hex(32);
  }

  /** Reads an array of bytes, as hexadecimal. */
  hex(length: number): string {
    return bytesToHex(this.raw(length));
  }

  /** Reads a string. */
  string(): string {
    return strictUtf8.decode(this.raw(this.uint()));
  }

  /** Reads a slice. Each item takes a byte at least, so the input bounds the work. */
  list<T>(read: () => T): T[] {
    const items: T[] = [];
    for (let left = this.uint(); left > 0; left--) items.push(read());
    return items;
  }

  /** Whether nothing is left. Added fields are left out of a record while they are zero. */
  get isAtEnd(): boolean {
    return this.#rest.length === 0;
  }

  /** Checks that nothing is left. */
  finish(): void {
    if (this.#rest.length > 0) throw new RangeError(`${this.#rest.length} bytes follow the value`);
  }
}

/** Reads lower-case hexadecimal of exactly `length` bytes, so that each value has one text. */
export function parseHex(text: string, length: number): Uint8Array {
  const bytes = hexToBytes(text);
  if (bytes.length !== length || bytesToHex(bytes) !== text) {
    throw new RangeError(`"${text.slice(0, 80)}" is not ${2 * length} lower-case hexadecimal digits`);
  }
  return bytes;
}
