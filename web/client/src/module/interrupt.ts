// JavaScript cannot stop WebAssembly that loops, so a module is rewritten to call out now and then.

import { concatBytes } from "@noble/hashes/utils.js";
import { Writer } from "../chain/codec.js";

/** A node gives every module this much memory, which never grows. */
const memoryPages = 256;
/** The guest calls out after so many calls, turns of loops and copies of memory. */
const ticksPerCall = 60;

const section = { imports: 2, memory: 5, globals: 6, exports: 7, code: 10 };
const [memoryKind, globalKind, i32] = [2, 3, 0x7f];
const op = { loop: 0x03, if: 0x04, else: 0x05, end: 0x0b, brTable: 0x0e, call: 0x10, callIndirect: 0x11 };
const [globalGet, globalSet, i32Const, f32Const, f64Const, i32Sub] = [0x23, 0x24, 0x41, 0x43, 0x44, 0x6b];
const [prefixed, memoryCopy, memoryFill, noResult] = [0xfc, 10, 11, 0x40];

/** Reads WebAssembly, whose numbers need not be in their shortest form. */
class Cursor {
  at = 0;
  constructor(readonly bytes: Uint8Array) {}

  get isAtEnd(): boolean {
    return this.at >= this.bytes.length;
  }

  byte(): number {
    const byte = this.bytes[this.at++];
    if (byte === undefined) throw new RangeError("the module ends early");
    return byte;
  }

  uint(): number {
    for (let [value, scale] = [0, 1]; ; scale *= 128) {
      const byte = this.byte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }

  sized(): Uint8Array {
    const length = this.uint();
    this.at += length;
    return this.bytes.subarray(this.at - length, this.at);
  }

  /** Passes one of the instructions that nodes accept, and reports whether it can take long or repeat. */
  instruction(): boolean {
    const code = this.byte();
    const within = (first: number, last: number) => code >= first && code <= last;
    let numbers = 0;
    if (code === prefixed) {
      const which = this.uint();
      numbers = which === memoryCopy ? 2 : Number(which === memoryFill);
    } else if (code === op.brTable) numbers = this.uint() + 1;
    else if (code === f32Const || code === f64Const) this.at += code === f32Const ? 4 : 8;
    // Loads and stores have two numbers. Blocks, branches, calls, variables and whole constants have one.
    else if (code === op.callIndirect || within(0x28, 0x3e)) numbers = 2;
    else numbers = Number(within(2, 4) || within(0x0c, 0x0d) || code === op.call || within(0x20, 0x42));
    for (let left = numbers; left > 0; left--) this.uint();
    return code === op.loop || (code === prefixed && numbers > 0);
  }
}

/**
 * Returns a module that keeps calling its import `ready` with 0 while it runs. It also exports its memory as
 * `harbor:memory`, and each of its variables under a name that starts with `harbor:variable`.
 */
export function interruptible(original: Uint8Array): Uint8Array<ArrayBuffer> {
  const input = new Cursor(original);
  const parts = [original.subarray(0, 8)];
  const variables: number[] = [];
  let [ready, counter] = [0, 0];

  for (input.at = 8; !input.isAtEnd; ) {
    const [id, whole] = [input.byte(), input.sized()];
    const [body, out] = [new Cursor(whole), new Writer()];
    const count = body.uint();
    const entries = whole.subarray(body.at);
    if (id === section.memory) out.byte(1).byte(1).uint(memoryPages).uint(memoryPages);
    else if (id === section.globals) {
      for (counter = 0; counter < count; counter++) {
        const [, isMutable] = [body.byte(), body.byte(), body.instruction(), body.byte()];
        if (isMutable) variables.push(counter);
      }
      out.uint(count + 1).raw(entries);
      out.raw(Uint8Array.of(i32, 1, i32Const, 0, op.end));
    } else if (id === section.exports) {
      out.uint(count + 1 + variables.length).raw(entries);
      out.string("harbor:memory").byte(memoryKind).uint(0);
      for (const index of variables) out.string(`harbor:variable${index}`).byte(globalKind).uint(index);
    } else if (id === section.code) {
      const bodies = Array.from({ length: count }, () => withTicks(body.sized(), tick(counter, ready)));
      out.uint(count).raw(join(bodies));
    } else out.raw(whole);
    if (id === section.imports) ready = indexOfReady(body, count);
    parts.push(new Writer().byte(id).bytes(out.finish()).finish());
  }
  return join(parts);
}

function indexOfReady(imports: Cursor, count: number): number {
  const text = () => new TextDecoder().decode(imports.sized());
  for (let index = 0; index < count; index++) {
    const [from, name] = [text(), text(), imports.byte(), imports.uint()];
    if (from === "harbor" && name === "ready") return index;
  }
  throw new RangeError("the module is no Harbor application");
}

/** Nodes allow so few imports and globals that each index is one byte. */
function tick(counter: number, ready: number): Uint8Array {
  const countDown = [globalGet, counter, i32Const, 1, i32Sub, globalSet, counter];
  const callOut = [i32Const, ticksPerCall, globalSet, counter, i32Const, 0, op.call, ready];
  return Uint8Array.of(globalGet, counter, op.if, noResult, ...countDown, op.else, ...callOut, op.end);
}

function withTicks(original: Uint8Array, ticking: Uint8Array): Uint8Array {
  const code = new Cursor(original);
  for (let locals = 2 * code.uint(); locals > 0; locals--) code.uint();
  const parts: Uint8Array[] = [];
  let copied = 0;
  for (let isDue = true; !code.isAtEnd; isDue = code.instruction()) {
    if (!isDue) continue;
    parts.push(original.subarray(copied, code.at), ticking);
    copied = code.at;
  }
  const body = join([...parts, original.subarray(copied)]);
  return concatBytes(new Writer().uint(body.length).finish(), body);
}

/** Is concatBytes for more parts than a call can have arguments. */
export function join(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}
