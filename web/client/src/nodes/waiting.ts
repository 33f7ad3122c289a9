// Ways to wait. They decide when a call gives up, and never what it answers.

/** What every call takes. */
export interface Cancellable {
  signal?: AbortSignal;
}

/** How long a look-up gets that the caller can do without. */
const briefMs = 2000;

/** Waits for work that goes on even if the caller gives up. */
export function untilAborted<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(signal?.reason);
    if (signal?.aborted) giveUp();
    signal?.addEventListener("abort", giveUp);
    work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", giveUp));
  });
}

/** Runs work with a signal that aborts when the work ends, which stops whatever it has left running. */
export async function scoped<T>(work: (signal: AbortSignal, stop: () => void) => Promise<T>, outer?: AbortSignal) {
  const stopper = new AbortController();
  const stop = () => stopper.abort(outer?.reason);
  outer?.throwIfAborted();
  outer?.addEventListener("abort", stop);
  try {
    return await work(stopper.signal, stop);
  } finally {
    outer?.removeEventListener("abort", stop);
    stop();
  }
}

/** Runs a look-up with a short deadline, and ignores its failure. It throws only if the caller aborts. */
export async function briefly(lookUp: (signal: AbortSignal) => Promise<unknown>, signal?: AbortSignal): Promise<void> {
  const limited = (brief: AbortSignal, stop: () => void) => {
    const timer = setTimeout(stop, briefMs);
    return untilAborted(lookUp(brief), brief).finally(() => clearTimeout(timer));
  };
  await scoped(limited, signal).catch(() => signal?.throwIfAborted());
}
