// Carries calls over fetch, and bounds their answers in time and in size.

import type { DescMethod } from "@bufbuild/protobuf";
import { Code, ConnectError, createContextKey, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { Gateway } from "./gateway.js";
import { type Screen, screenFor } from "./screen.js";

/** An answer that comes at least this fast is not late, up to the longest that any call may take. */
const slowestBytesPerMs = 8;
const longestCallMs = 120_000;

/**
 * A call with this value may outlast its timeout for as long as its answer keeps coming, since a page can take longer
 * than that on a thin link. The value is told of each part, with the call's age.
 */
export const onArrival = createContextKey<((ageMs: number) => void) | undefined>(undefined);

/** Returns a body that fails when a signal aborts. Node 20's own forgets the signal at a garbage collection. */
function abortable(
  body: ReadableStream<Uint8Array>,
  signal: AbortSignal,
  screen: Screen,
  count: (bytes: number) => void,
) {
  const reader = body.getReader();
  return new ReadableStream<Uint8Array>({
    start(stream) {
      const end = () => {
        stream.error(signal.reason);
        reader.cancel().catch(() => {});
      };
      if (signal.aborted) end();
      else signal.addEventListener("abort", end);
    },
    async pull(stream) {
      const { done, value } = await reader.read();
      try {
        screen(value);
      } catch (refusal) {
        reader.cancel().catch(() => {});
        throw refusal;
      }
      if (done) return stream.close();
      stream.enqueue(value);
      count(value.length);
    },
  });
}

/** Returns the transport to the node at a URL. */
export function transportTo(nodeUrl: string, fetch?: typeof globalThis.fetch): Transport {
  const gateway = new Gateway(nodeUrl);
  const counting = (method: DescMethod, count: (bytes: number) => void) =>
    createConnectTransport({
      baseUrl: gateway.baseUrl,
      useBinaryFormat: true,
      fetch: (url, given) =>
        gateway.pass(given, async (init) => {
          const response = await (fetch ?? globalThis.fetch)(url, init);
          if (!response.body || !init.signal) return response;
          return new Response(abortable(response.body, init.signal, screenFor(method, response), count), response);
        }),
    });
  return {
    stream: (method, ...call) => counting(method, () => {}).stream(method, ...call),
    async unary(method, signal, timeoutMs, header, input, values) {
      const [started, stopper, arrived] = [performance.now(), new AbortController(), values?.get(onArrival)];
      const cancel = () => stopper.abort(signal?.reason);
      const giveUp = () => stopper.abort(new ConnectError("the operation timed out", Code.DeadlineExceeded));
      const isPaced = arrived && timeoutMs;
      let timer = isPaced ? setTimeout(giveUp, timeoutMs) : undefined;
      let dueMs = timeoutMs ?? 0;
      const count = (bytes: number) => {
        if (!isPaced || stopper.signal.aborted) return;
        const ageMs = performance.now() - started;
        // Time cannot be saved up, so a link that dies is still left after one timeout.
        dueMs = Math.min(dueMs + bytes / slowestBytesPerMs, ageMs + timeoutMs);
        clearTimeout(timer);
        timer = setTimeout(giveUp, Math.max(dueMs - ageMs, 0));
        arrived(ageMs);
      };
      if (signal?.aborted) cancel();
      signal?.addEventListener("abort", cancel);
      try {
        return await counting(method, count).unary(
          method,
          stopper.signal,
          isPaced ? longestCallMs : timeoutMs,
          header,
          input,
        );
      } finally {
        stopper.abort();
        clearTimeout(timer);
        signal?.removeEventListener("abort", cancel);
      }
    },
  };
}
