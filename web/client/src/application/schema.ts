// An application's description of its operations and queries. Package app/schema in Go defines it.

import { base64, hex } from "@scure/base";
import { addressLength, parseParty } from "../chain/address.js";
import { sortedByName, Writer } from "../chain/codec.js";
import { parsePeriod } from "../chain/time.js";

/** What `harbor app show --json` prints, and what nodes serve. */
export interface Description {
  name: string;
  operations: { name: string; arguments: Type; since: number }[];
  queries: { name: string; request: Type; answer: Type }[];
}

/** How a value is written. docs/api.md lists the kinds. */
export interface Type {
  kind: string;
  max?: number;
  length?: number;
  element?: Type;
  /** Its Go type reads a JSON of its own. */
  custom?: boolean;
  fields?: { name: string; type: Type; optional?: boolean; added?: boolean }[];
}

/** A name that the application lacks, or a value that does not fit its description. */
export class ArgumentError extends Error {
  override readonly name = "ArgumentError";

  constructor(
    message: string,
    /** The path of the field at fault, such as `terms.fee`. It is empty if the fault is in no one field. */
    readonly field = "",
  ) {
    super(message);
  }
}

/** Gives a type's form for a person, such as `{"lot": string, "tags"?: [string]}`. */
export function formOf({ kind, length = 0, element, fields = [] }: Type): string {
  if (kind === "struct")
    return `{${fields.map(({ name, type, optional }) => `"${name}"${optional ? "?" : ""}: ${formOf(type)}`).join(", ")}}`;
  if (!element) return kind;
  const inner = formOf(element);
  if (kind === "array") return `[${length} of ${inner}]`;
  return kind === "list" ? `[${inner}]` : kind === "map" ? `{string: ${inner}}` : inner;
}

/** Reports whether two types take the same bytes for the same fields, as Type.ReadsLike does in Go. */
export function readAlike(a: Type | undefined, b: Type | undefined): boolean {
  if (!a || !b) return a === b;
  if (a.kind !== b.kind || a.length !== b.length || a.custom !== b.custom) return false;
  const [fewer = [], more = []] = [a.fields ?? [], b.fields ?? []].sort((x, y) => x.length - y.length);
  const haveSameFields = more.every(({ name, type, added }, index) => {
    const twin = fewer[index];
    return twin ? twin.name.toLowerCase() === name.toLowerCase() && readAlike(twin.type, type) : added;
  });
  return haveSameFields && readAlike(a.element, b.element);
}

/** Makes an operation from its name and its arguments, or throws an ArgumentError. */
export function describedOperation(description: Description, kind: string, values: unknown = {}) {
  const { arguments: type } = find(description, "operation", description.operations, kind);
  return { kind, body: encode(`the arguments of ${kind}`, type, values) };
}

/** Throws an ArgumentError unless the application has a query of that name which takes the request. */
export function checkRequest(description: Description, name: string, request: unknown): void {
  encode(`the request of ${name}`, find(description, "query", description.queries, name).request, request);
}

function find<T extends { name: string }>(description: Description, sort: string, all: T[], name: string): T {
  const found = all.find((one) => one.name === name);
  if (found) return found;
  throw new ArgumentError(
    `${description.name} has no ${sort} "${name}"; it has ${all.map((one) => one.name).join(", ")}`,
  );
}

function encode(subject: string, type: Type, value: unknown): Uint8Array {
  const encoder = new Encoder();
  try {
    return encoder.encode(type, value);
  } catch (cause) {
    const field = encoder.path.join("").replace(/^\./, "");
    const fault = `${field && `field "${field}": `}${cause instanceof Error ? cause.message : cause}`;
    throw new ArgumentError(`${subject}: ${fault}; the form is ${formOf(type)}`, field);
  }
}

/** Stands for the value of an optional field that was not given. */
const leftOut = Symbol();

/** Bounds the zeros that a node's description can ask for, far above what fits in a transaction. */
const mostValues = 1 << 18;

const widths = new Map([8, 16, 32, 64].map((bits) => [`uint${bits}`, BigInt(bits)]));

const isObject = (value: unknown): value is Record<string, unknown> =>
  typeof value === "object" && value !== null && Object.prototype.toString.call(value) === "[object Object]";

function mismatch(value: unknown, want: string): never {
  const text = JSON.stringify(value, (_, part) => (typeof part === "bigint" ? String(part) : part));
  throw new TypeError(`${text?.slice(0, 60)} is not ${want}`);
}

class Encoder {
  /** Leads to the value at hand. A throw leaves it at the one that is at fault. */
  readonly path: string[] = [];
  #values = 0;

  encode(type: Type, value: unknown): Uint8Array {
    const [out, { kind, element }] = [new Writer(), type];
    this.#spend(1);
    if (kind === "struct") return this.#struct(type, value);
    if (kind === "array" && element && value === leftOut) value = Array(this.#spend(type.length ?? 0)).fill(leftOut);
    if (value === leftOut || (kind === "optional" && value === null) || kind === "any")
      return new Uint8Array(this.#spend(kind === "address" ? addressLength : type.length || 1));
    if (!element) return writeScalar(out, type, value).finish();
    if (kind === "optional") return out.byte(1).raw(this.encode(element, value)).finish();
    if (kind === "map") {
      const entries = Object.entries(isObject(value) ? value : mismatch(value, "an object"));
      writeLength(out, type, entries.length, "entries");
      for (const [name, entry] of sortedByName(entries)) out.string(name).raw(this.#within(`.${name}`, element, entry));
    } else {
      const items: unknown[] = Array.isArray(value) ? value : mismatch(value, "a list");
      writeLength(out, type, items.length, "elements");
      for (const [index, item] of items.entries()) out.raw(this.#within(`[${index}]`, element, item));
    }
    return out.finish();
  }

  #struct({ fields = [] }: Type, value: unknown): Uint8Array {
    const given = new Map(
      value === leftOut ? [] : Object.entries(isObject(value) ? value : mismatch(value, "an object")),
    );
    for (const name of given.keys()) {
      if (!fields.some((field) => field.name === name)) this.#refuse(name, "there is no such field");
    }
    const parts = fields.map(({ name, type, optional }) => {
      const member = given.get(name) ?? leftOut;
      if (member === leftOut && value !== leftOut && !optional) this.#refuse(name, "it is missing");
      return this.#within(`.${name}`, type, member);
    });
    while (fields[parts.length - 1]?.added && !parts.at(-1)?.some(Boolean)) parts.pop();
    return parts.reduce((out, part) => out.raw(part), new Writer()).finish();
  }

  #within(step: string, type: Type, value: unknown): Uint8Array {
    this.path.push(step);
    const encoded = this.encode(type, value);
    this.path.pop();
    return encoded;
  }

  #refuse(name: string, fault: string): never {
    this.path.push(`.${name}`);
    throw new TypeError(fault);
  }

  #spend(count: number): number {
    this.#values += count;
    if (this.#values > mostValues) throw new RangeError("it is too large");
    return count;
  }
}

/** Checks a length, and writes it unless the type fixes it. */
function writeLength(out: Writer, { kind, max, length = 0 }: Type, actual: number, unit: string): Writer {
  const isFixed = kind === "array" || length > 0;
  if (isFixed && actual !== length) throw new RangeError(`it has ${actual} ${unit}, not ${length}`);
  if (max && actual > max) throw new RangeError(`it has ${actual} ${unit}, over the limit of ${max}`);
  return isFixed ? out : out.uint(actual);
}

function writeScalar(out: Writer, type: Type, value: unknown): Writer {
  const [{ kind }, width] = [type, widths.get(type.kind)];
  if (kind === "bool") return out.byte(typeof value === "boolean" ? Number(value) : mismatch(value, "true or false"));
  if (width) {
    const most = (1n << width) - 1n;
    const number = typeof value === "bigint" ? value : Number.isSafeInteger(value) ? BigInt(Number(value)) : -1n;
    if (number < 0n || number > most) mismatch(value, `an exact whole number from 0 to ${most}`);
    return kind === "uint8" ? out.byte(Number(number)) : out.uint(number);
  }
  const text = typeof value === "string" ? value : mismatch(value, `text (${kind})`);
  const sized = (bytes: Uint8Array) => writeLength(out, type, bytes.length, "bytes").raw(bytes);
  switch (kind) {
    case "string":
      writeLength(new Writer(), type, new TextEncoder().encode(text).length, "bytes");
      return out.string(text);
    case "hex":
      return sized(hex.decode(text));
    case "base64":
      return sized(base64.decode(text));
    case "address":
      return out.raw(parseParty(text));
    case "time":
      return out.uint(parseMoment(text));
    case "duration":
      return out.uint(parseSpan(text));
    case "percent":
      return out.uint(parsePercent(text));
    default:
      throw new TypeError(`this client knows no type "${kind}"; use a newer one`);
  }
}

function parseMoment(text: string): number {
  const [, day = ""] = /^(\d{4}-\d\d-\d\d)T(?:[01]\d|2[0-3]):\d\d:\d\d(?:\.\d+)?(?:Z|[+-]\d\d:\d\d)$/.exec(text) ?? [];
  const ms = Date.parse(text);
  // Date takes the 30th of February for a day in March.
  const isReal = ms >= 0 && new Date(day).toJSON()?.startsWith(day);
  return isReal ? ms : mismatch(text, "an RFC 3339 time such as 2027-01-05T12:00:00Z");
}

/** Is chain.Never. */
const never = 253_402_300_799_999;

function parseSpan(text: string): number {
  const ms = Math.min(parsePeriod(text), never);
  return Math.abs(ms - Math.round(ms)) < 1e-3 ? Math.round(ms) : mismatch(text, "a period in whole milliseconds");
}

function parsePercent(text: string): number {
  const millionths = Math.round(Number(/^(\d{1,3}(?:\.\d{1,4})?)%$/.exec(text)?.[1]) * 10_000);
  return millionths <= 1_000_000
    ? millionths
    : mismatch(text, "a percentage from 0% to 100% with at most four decimals");
}
