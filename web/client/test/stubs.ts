// Stand-ins for what fetch gives, and for a busy program.

import type { TestContext } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

/** Collects garbage often until a test ends, as a program that does other work would. */
export function collectGarbage(t: TestContext): void {
  setFlagsFromString("--expose-gc");
  const timer = setInterval(runInNewContext("gc"), 100);
  t.after(() => clearInterval(timer));
}

/** Is the answer of a frozen node. */
export function silence(init?: RequestInit): Promise<Response> {
  return new Promise((_, reject) => {
    init?.signal?.throwIfAborted();
    init?.signal?.addEventListener("abort", () => reject(init.signal?.reason));
  });
}

/** Is the answer of a call, or with `streamed` a stream of that one message. */
export function answer(message: Uint8Array, streamed = false): Response {
  if (!streamed) return new Response(Buffer.from(message), { headers: { "Content-Type": "application/proto" } });
  const envelope = Buffer.alloc(5);
  envelope.writeUInt32BE(message.length, 1);
  return new Response(Buffer.concat([envelope, message]), { headers: { "Content-Type": "application/connect+proto" } });
}
