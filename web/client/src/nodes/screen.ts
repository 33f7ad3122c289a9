// Bounds what an answer decodes to, as api.Unmarshal does in Go. Two bytes can stand for an object of hundreds.

import { type DescField, type DescMessage, type DescMethod, ScalarType } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { Code, ConnectError } from "@connectrpc/connect";
import { join } from "../module/interrupt.js";

/** Is api.MaxResponseBytes in Go. */
const mostMessageBytes = 192 << 20;
/** These answers grow only with the set of validators. Go has the same list and limit. */
const smallMethods = new Set([
  "GetStatus",
  "GetHeader",
  "GetValidators",
  "GetGenesis",
  "GetStanding",
  "GetAttendance",
  "GetInbox",
  "Deliver",
]);
const mostSmallBytes = 512 << 10;
/** An error, and the end of a stream, are JSON. */
const mostErrorBytes = 64 << 10;
/** A full block has 393,217 results. */
const mostValues = 3 << 20;

/** Each message of a stream follows a byte of flags, and its length. */
const prefixBytes = 5;

/** Sees each part of a body before it is decoded, and then nothing, for its end. It throws if the body is too much. */
export type Screen = (part?: Uint8Array) => void;

const tooLarge = () => new ConnectError("its answer is too large", Code.ResourceExhausted);

/** Returns the screen for one response to a method. */
export function screenFor({ name, methodKind, output }: DescMethod, { status }: Response): Screen {
  if (status !== 200) return screenWhole(mostErrorBytes);
  if (smallMethods.has(name)) return screenWhole(mostSmallBytes, output);
  return methodKind === "unary" ? screenWhole(mostMessageBytes, output) : screenStream(output);
}

function screenWhole(mostBytes: number, schema?: DescMessage): Screen {
  const parts: Uint8Array[] = [];
  let size = 0;
  return (part) => {
    size += part?.length ?? 0;
    if (size > mostBytes) throw tooLarge();
    if (part) parts.push(part);
    else if (schema) spendValues(join(parts.splice(0)), schema, mostValues);
  };
}

function screenStream(schema: DescMessage): Screen {
  const prefix = new Uint8Array(prefixBytes);
  let [awaited, filled] = [prefix, 0];
  const takeAwaited = () => {
    const [isMessage, length] = [prefix[0] === 0, new DataView(prefix.buffer).getUint32(1)];
    if (length > (isMessage ? mostMessageBytes : mostErrorBytes)) throw tooLarge();
    if (awaited !== prefix && isMessage) spendValues(awaited, schema, mostValues);
    [awaited, filled] = [awaited === prefix ? new Uint8Array(length) : prefix, 0];
  };
  return (part = new Uint8Array()) => {
    for (let at = 0; at < part.length || filled === awaited.length; ) {
      const piece = part.subarray(at, at + awaited.length - filled);
      awaited.set(piece, filled);
      [at, filled] = [at + piece.length, filled + piece.length];
      if (filled === awaited.length) takeAwaited();
    }
  };
}

/** Returns how many values are left. A field with a single number or text is free, while the fields come in order. */
function spendValues(encoded: Uint8Array, schema: DescMessage, values: number): number {
  const reader = new BinaryReader(encoded);
  let [left, highest] = [values, 0];
  while (reader.pos < reader.len && left >= 0) {
    const [number, wireType] = reader.tag();
    const field = schema.fields.find((known) => known.number === number);
    if (!fits(field, wireType)) throw new ConnectError("its answer is malformed", Code.Internal);
    if (!field || field.message || field.fieldKind === "list" || number <= highest) left--;
    highest = Math.max(highest, number);
    if (field?.message) left = spendValues(reader.bytes(), field.message, left);
    else if (field && !isSized(field) && wireType === WireType.LengthDelimited) left -= reader.bytes().length;
    else reader.skip(wireType);
  }
  if (left < 0) throw tooLarge();
  return left;
}

const isSized = ({ message, scalar }: DescField) =>
  message !== undefined || scalar === ScalarType.STRING || scalar === ScalarType.BYTES;

/**
 * The library reads a field that it knows by the schema, whatever the tag says, so a false tag could hide values from
 * the count. All of the API's numbers are varints.
 */
function fits(field: DescField | undefined, wireType: WireType): boolean {
  if (!field) return wireType !== WireType.StartGroup;
  if (wireType === WireType.LengthDelimited) return isSized(field) || field.fieldKind === "list";
  return wireType === WireType.Varint && !isSized(field);
}
