// The operating system that a node shows a module: no files, and the same clock and randomness in every call.

const [success, badFile, notSupported] = [0, 8, 52];

/** Gives some of the module's memory. */
type Span = (at: number, length: number) => Uint8Array;

/** Returns the imports of WASI. Go's libraries link in many that they never call, and those only fail. */
export function systemImports(span: Span, readClock: () => bigint): WebAssembly.ModuleImports {
  const words = (at: number) => new DataView(span(0, 0).buffer, at >>> 0);
  const succeeding =
    <Words extends unknown[]>(act: (...given: Words) => unknown) =>
    (...given: Words) => {
      act(...given);
      return success;
    };
  const countNothing = succeeding((count: number, size: number) => [span(count, 4).fill(0), span(size, 4).fill(0)]);
  const known: WebAssembly.ModuleImports = {
    args_sizes_get: countNothing,
    environ_sizes_get: countNothing,
    args_get: () => success,
    environ_get: () => success,
    sched_yield: () => success,
    fd_prestat_get: () => badFile,
    clock_time_get: succeeding((_id: number, _precision: bigint, out: number) =>
      words(out).setBigUint64(0, readClock(), true),
    ),
    random_get: succeeding((at: number, length: number) => {
      const space = span(at, length);
      space.set(space.map((_, place) => place * 167 + 13));
    }),
    // It takes the first piece of a write, and drops it.
    fd_write: succeeding((_file: number, pieces: number, _count: number, written: number) =>
      words(written).setUint32(0, words(pieces).getUint32(4, true), true),
    ),
    poll_oneoff: succeeding((_in: number, _out: number, _count: number, events: number) => span(events, 4).fill(0)),
    proc_exit: () => {
      throw new Error("the module exited");
    },
  };
  return new Proxy(known, {
    get: (_, name: string) => (Object.hasOwn(known, name) ? known[name] : () => notSupported),
  });
}
