// Runs a module's queries as a node does. Package internal/sandbox/abi in Go specifies the interface.

import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { interruptible, join } from "./interrupt.js";
import { systemImports } from "./system.js";

/** The block whose state a query reads. */
export interface Moment {
  network: string;
  ledger: number;
  height: number;
  timeMs: number;
  rules: number;
}

/** Answers a call that reads or computes. Nothing means no. */
export type Host = (call: number, a: Uint8Array, b: Uint8Array, c: Uint8Array) => Uint8Array | undefined;

/** What a query gave: JSON, or else a failure's code with its detail. */
export interface Outcome {
  json: string;
  failure: string;
  detail: string;
}

const [describeEntry, queryEntry] = [0, 4];
const [outputCall, failCall] = [0, 1];
const headerBytes = 80;
const mostOutputBytes = 4 << 20;
const clockOfCalls = 1n << 40n;

/** A node's fuel is enough for 4 s of `main` at the very worst, and for far less of a query. */
const longestStartMs = 20_000;
const longestCallMs = 2_000;

const text = (bytes: Uint8Array) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
const isReady = new Error("the module has started");

/** A module that has run its `main`. Every call starts from the memory that this left. */
export class Guest {
  #exports: WebAssembly.Exports = {};
  #memory = new Uint8Array();
  #restore = () => {};
  #inbox = 0;
  #queries: string[] = [];

  // These belong to one call.
  #serve: Host = refuse;
  #deadline = 0;
  #clock = 0n;
  #unfetched: Uint8Array = new Uint8Array();

  /** Compiles and starts a module, which takes about half a second. */
  static async start(code: Uint8Array): Promise<Guest> {
    const [guest, module] = [new Guest(), await WebAssembly.compile(interruptible(code))];
    guest.#runMain((await WebAssembly.instantiate(module, guest.#imports())).exports);
    const none = { network: "00".repeat(32), ledger: 0, height: 0, timeMs: 0, rules: 5 };
    const manifest = JSON.parse(guest.#call(describeEntry, 0, none, "", refuse).json);
    guest.#queries = ((manifest.queries ?? []) as { name: string }[]).map(({ name }) => name);
    return guest;
  }

  /** Reports whether the module has a query. Those that every ledger has are not its own. */
  has(query: string): boolean {
    return this.#queries.includes(query);
  }

  /** Runs a query. It throws what the host throws, and if the module traps or takes too long. */
  query(name: string, requestJson: string, moment: Moment, host: Host): Outcome {
    return this.#call(queryEntry, this.#queries.indexOf(name), moment, requestJson, host);
  }

  #runMain(exports: WebAssembly.Exports): void {
    this.#exports = exports;
    this.#memory = new Uint8Array((exports["harbor:memory"] as WebAssembly.Memory).buffer);
    this.#deadline = performance.now() + longestStartMs;
    try {
      (exports._start as () => void)();
    } catch (thrown) {
      if (thrown !== isReady) throw thrown;
    }
    const image = this.#memory.slice();
    const variables = Object.entries(exports)
      .filter(([name]) => name.startsWith("harbor:variable"))
      .map(([, variable]) => [variable as WebAssembly.Global, (variable as WebAssembly.Global).value] as const);
    this.#restore = () => {
      this.#memory.set(image);
      for (const [variable, value] of variables) variable.value = value;
    };
  }

  #call(entry: number, index: number, moment: Moment, inputText: string, host: Host): Outcome {
    const [input, output] = [utf8ToBytes(inputText), [] as Uint8Array[]];
    let [failure, detail, outputBytes] = ["", "", 0];
    this.#serve = (call, a, b, c) => {
      if (call === failCall) [failure, detail] = [text(a), text(b)];
      else if (call !== outputCall) return host(call, a, b, c);
      else if (outputBytes + a.length > mostOutputBytes) throw new RangeError("the module's answer is too large");
      else if (a.length > 0) {
        output.push(a.slice());
        outputBytes += a.length;
      }
      return undefined;
    };
    this.#restore();
    this.#memory.set(encodeHeader(moment), this.#inbox);
    this.#memory.set(input, this.#inbox + headerBytes);
    [this.#clock, this.#deadline] = [clockOfCalls, performance.now() + longestCallMs];
    (this.#exports.harbor_call as (...words: number[]) => void)(entry, index, input.length);
    return { json: failure ? "" : text(join(output)), failure, detail };
  }

  #imports(): WebAssembly.Imports {
    const span = (at: number, length: number) => this.#memory.subarray(at >>> 0, (at >>> 0) + (length >>> 0));
    const readClock = () => {
      this.#clock += 1000n;
      return this.#clock;
    };
    const checkTime = () => {
      if (performance.now() > this.#deadline) throw new Error("the module ran for too long");
    };
    const harbor = {
      ready: (inbox: number) => {
        if (inbox === 0 || this.#inbox !== 0) return checkTime();
        this.#inbox = inbox;
        throw isReady;
      },
      call: (call: number, ...words: number[]) => {
        checkTime();
        const argument = (place: number) => span(words[2 * place] ?? 0, words[2 * place + 1] ?? 0);
        const [reply, out] = [this.#serve(call, argument(0), argument(1), argument(2)), argument(3)];
        if (reply && reply.length <= out.length) out.set(reply);
        else this.#unfetched = reply ?? new Uint8Array();
        return reply?.length ?? -1;
      },
      fetch: (out: number) => this.#memory.set(this.#unfetched, out),
    };
    return { harbor, wasi_snapshot_preview1: systemImports(span, readClock) };
  }
}

function refuse(): never {
  throw new Error("the module used the ledger too soon");
}

/** A query has neither a version nor a sender, so those stay zero. */
function encodeHeader({ network, height, timeMs, ledger, rules }: Moment): Uint8Array {
  const header = new Uint8Array(headerBytes);
  const fields = new DataView(header.buffer);
  header.set(hexToBytes(network));
  fields.setBigUint64(32, BigInt(height), true);
  fields.setBigUint64(40, BigInt(timeMs), true);
  fields.setUint32(48, ledger, true);
  fields.setUint32(56, rules, true);
  return header;
}
