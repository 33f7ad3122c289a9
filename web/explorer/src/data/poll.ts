import { Code, ConnectError } from "@harbor/client/api";
import { useEffect, useRef, useState } from "preact/hooks";

/** How often the state of the network is read. */
export const livePeriodMs = 2000;

/** How often lists and attendance are read. */
export const slowPeriodMs = 10_000;

/** The timeout and signal for each call of one read. */
export interface Call {
  signal: AbortSignal;
  timeoutMs: number;
}

/** The newest value that was read, if any, and the problem if the newest read failed. */
export interface Reading<T> {
  value?: T;
  problem?: string;
}

const batchMs = 120;
let batch: Promise<void> | undefined;

// Answers that come close together are reported together, and cost one redraw.
function nextBatch(): Promise<void> {
  batch ??= new Promise((release) =>
    setTimeout(() => {
      batch = undefined;
      release();
    }, batchMs),
  );
  return batch;
}

/**
 * Reads at once, and then at the page's next multiple of the period after each read ends. So all ledgers are read at
 * one moment, and a slow node is never asked twice at a time. A hidden tab reads nothing. Without a period it stops at
 * the first success. It returns the function that stops it.
 */
export function poll<T>(
  read: (call: Call, last?: T) => Promise<T>,
  periodMs: number | undefined,
  report: (reading: Reading<T>) => void,
): () => void {
  const stopper = new AbortController();
  const { signal } = stopper;
  let value: T | undefined;
  let timer: ReturnType<typeof setTimeout> | undefined;
  const turn = async () => {
    let problem: string | undefined;
    try {
      value = await read({ signal, timeoutMs: 5000 }, value);
    } catch (error) {
      problem = explain(error);
    }
    await nextBatch();
    if (signal.aborted) return;
    report({ value, problem });
    const period = periodMs ?? livePeriodMs;
    if (problem || periodMs) timer = setTimeout(turnWhenSeen, period - (performance.now() % period));
  };
  const turnWhenSeen = () =>
    document.hidden ? document.addEventListener("visibilitychange", turn, { once: true, signal }) : turn();
  turnWhenSeen();
  return () => {
    stopper.abort();
    clearTimeout(timer);
  };
}

/** Each read uses the newest render's view, since a ledger may have launched or lost its ports since the first. */
function useLatest<T>(value: T): { current: T } {
  const latest = useRef(value);
  latest.current = value;
  return latest;
}

/** Polls for as long as a component is shown, and starts afresh when the key changes. */
export function useReading<T>(key: string, read: (call: Call, last?: T) => Promise<T>, periodMs?: number): Reading<T> {
  const [state, setState] = useState<{ key?: string; reading: Reading<T> }>({ reading: {} });
  const latest = useLatest(read);
  useEffect(
    () =>
      poll<T>(
        (call, last) => latest.current(call, last),
        periodMs,
        (reading) => setState({ key, reading }),
      ),
    [key, periodMs],
  );
  return state.key === key ? state.reading : {};
}

/** Is useReading for many items. Each is polled alone, so that one silent node holds up no other. */
export function useReadings<Item extends { key: string }, T>(
  items: readonly Item[],
  read: (item: Item, call: Call, last?: T) => Promise<T>,
  periodMs?: number,
): (item: Item) => Reading<T> {
  const [readings, setReadings] = useState(new Map<string, Reading<T>>());
  const latest = useLatest((item: Item, call: Call, last?: T) =>
    read(items.find(({ key }) => key === item.key) ?? item, call, last),
  );
  // items is a new array at each render, so the keys stand for its content.
  useEffect(() => {
    const stops = items.map((item) =>
      poll<T>(
        (call, last) => latest.current(item, call, last),
        periodMs,
        (reading) => setReadings((old) => new Map(old).set(item.key, reading)),
      ),
    );
    return () => {
      for (const stop of stops) stop();
    };
  }, [items.map(({ key }) => key).join(), periodMs]);
  return (item) => readings.get(item.key) ?? {};
}

/** Says why a read failed. */
export function explain(error: unknown): string {
  if (!(error instanceof ConnectError)) return error instanceof Error ? error.message : String(error);
  // A TypeError is all that fetch tells of a connection that failed.
  if (error.cause instanceof TypeError) return "the node cannot be reached";
  return error.code === Code.DeadlineExceeded ? "the node does not answer" : error.rawMessage;
}
