// Answers that stop halfway, come slowly, or never end, over real connections. No ledger runs here.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Code, connect, GetBlocksRequestSchema, GetBlocksResponseSchema, QueryResponseSchema } from "../src/api.js";
import { CheckpointTooOldError } from "../src/errors.js";
import { Nodes } from "../src/nodes/nodes.js";
import { History } from "../src/verify/history.js";
import type { Trust } from "../src/verify/trust.js";
import { collectGarbage } from "./stubs.js";

type Conduct = (response: ServerResponse) => unknown;

/** Ends a test that hangs. */
const timeout = 60_000;
const page = toBinary(QueryResponseSchema, create(QueryResponseSchema, { answerJson: "7".repeat(500_000) }));

/** Returns the URL of a node that answers every call in one way. */
async function serve(t: TestContext, conduct: Conduct): Promise<string> {
  const server = createServer((_, response) => conduct(response.setHeader("Content-Type", "application/proto")));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function ask(t: TestContext, conducts: Conduct[], patienceMs: number): Promise<number> {
  const nodes = new Nodes("quill", await Promise.all(conducts.map((conduct) => serve(t, conduct))), { patienceMs });
  return (await nodes.askOnce(({ service, options }) => service.query({}, options), t.signal)).answerJson.length;
}

const endless =
  (bytes: number, everyMs: number): Conduct =>
  async (response) => {
    for (; !response.destroyed; await sleep(everyMs)) response.write(Buffer.alloc(bytes));
  };

test("an answer that stops halfway ends at the call's timeout, and frees its connection", { timeout }, async (t) => {
  collectGarbage(t);
  let closed: Promise<unknown> | undefined;
  const url = await serve(t, (response) => {
    closed = once(response, "close");
    response.write(page.subarray(0, 20_000));
  });
  await assert.rejects(connect(url).query({}, { timeoutMs: 2000 }), { code: Code.DeadlineExceeded });
  await closed;
});

test("a page that takes longer than a call's timeout and the patience gets through", { timeout }, async (t) => {
  // Every connection shares one link, on which the page alone takes five seconds.
  let free = Promise.resolve();
  const thin: Conduct = async (response) => {
    for (let sent = 0; sent < page.length && !response.destroyed; sent += 5000) {
      free = free.then(() => sleep(50));
      await free;
      response.write(page.subarray(sent, sent + 5000));
    }
    response.end();
  };
  assert.equal(await ask(t, [thin, thin, thin, thin], 3000), 500_000);
});

test("a node that sends without end does not hide another, even past the patience", { timeout }, async (t) => {
  assert.equal(await ask(t, [endless(10_000, 50), (response) => response.end(page)], 1000), 500_000);
});

test("a trickle earns no time", { timeout }, async (t) => {
  await assert.rejects(ask(t, [endless(1, 50)], 1000), { code: Code.DeadlineExceeded });
});

test("an answer past the largest that a node may send is refused", { timeout }, async () => {
  let mebibytes = 0;
  const body = new ReadableStream({
    pull: (stream) => (++mebibytes > 224 ? stream.close() : stream.enqueue(new Uint8Array(1 << 20))),
  });
  const flooding = async () => new Response(body, { headers: { "Content-Type": "application/proto" } });
  await assert.rejects(connect("http://node.invalid", flooding).query({}), { code: Code.ResourceExhausted });
  assert.ok(mebibytes < 224);
});

/** Moves a test's mocked clock on until a call ends. */
async function hurry<T>(t: TestContext, call: Promise<T>): Promise<T> {
  let hasEnded = false;
  const ending = call.finally(() => {
    hasEnded = true;
  });
  ending.catch(() => {});
  for (; !hasEnded; await new Promise(setImmediate)) t.mock.timers.tick(100);
  return ending;
}

/** Mocks the clock, and returns four nodes behind one link of 50 KB a second. Each breaks off an answer after 50 s. */
function behindThinLink(
  t: TestContext,
  answerTo: (request: Uint8Array) => Uint8Array,
  { patienceMs, meter = { carried: 0 } }: { patienceMs?: number; meter?: { carried: number } } = {},
): Nodes {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const senders = new Set<unknown>();
  const thin: typeof fetch = async (_, init) => {
    let rest = answerTo(init?.body as Uint8Array);
    const breakAt = Date.now() + 50_000;
    senders.add(init);
    init?.signal?.addEventListener("abort", () => senders.delete(init));
    const body = new ReadableStream({
      async pull(stream) {
        await new Promise((resume) => setTimeout(resume, 100));
        if (Date.now() > breakAt) throw new TypeError("terminated");
        if (rest.length === 0) return stream.close();
        const share = Math.ceil(5000 / senders.size);
        stream.enqueue(rest.subarray(0, share));
        meter.carried += Math.min(share, rest.length);
        rest = rest.subarray(share);
      },
    });
    return new Response(body, { headers: { "Content-Type": "application/proto" } });
  };
  return new Nodes(
    "quill",
    ["a", "b", "c", "d"].map((host) => `http://${host}.invalid`),
    { fetch: thin, patienceMs },
  );
}

test("a page that is on its way is not asked of every other node", { timeout }, async (t) => {
  const fiveSeconds = toBinary(QueryResponseSchema, create(QueryResponseSchema, { answerJson: "7".repeat(250_000) }));
  const meter = { carried: 0 };
  const nodes = behindThinLink(t, () => fiveSeconds, { patienceMs: 3000, meter });
  const reading = nodes.askOnce(({ service, options }) => service.query({}, options));
  assert.equal((await hurry(t, reading)).answerJson.length, 250_000);
  assert.ok(meter.carried < 3 * fiveSeconds.length, `the link carried ${meter.carried} bytes`);
});

test("an answer that needs the whole link gets it", { timeout }, async (t) => {
  const large = toBinary(QueryResponseSchema, create(QueryResponseSchema, { answerJson: "7".repeat(1_500_000) }));
  const reading = behindThinLink(t, () => large).ask(({ service, options }) => service.query({}, options));
  assert.equal((await hurry(t, reading)).answerJson.length, 1_500_000);
});

test("a node that sends junk does not hide one that is back from an outage", { timeout }, async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const [backAt, headers] = [Date.now() + 10_000, { "Content-Type": "application/proto" }];
  const nodes: typeof fetch = async (url) => {
    if (String(url).includes("honest")) {
      if (Date.now() < backAt) throw new TypeError("fetch failed");
      return new Response(page, { headers });
    }
    const junk = new ReadableStream({
      async pull(stream) {
        await new Promise((resume) => setTimeout(resume, 100));
        stream.enqueue(new Uint8Array(2000));
      },
    });
    return new Response(junk, { headers });
  };
  const both = new Nodes("quill", ["http://honest.invalid", "http://junk.invalid"], { fetch: nodes });
  const reading = both.ask(({ service, options }) => service.query({}, options));
  assert.equal((await hurry(t, reading)).answerJson.length, 500_000);
  assert.ok(Date.now() < backAt + 20_000, "the clock is simulated");
});

test("a page that no node would finish is asked for in parts", { timeout }, async (t) => {
  const nodes = behindThinLink(t, (request) => {
    const { count } = fromBinary(GetBlocksRequestSchema, request);
    const blocks = Array.from({ length: count }, () => ({ results: [new Uint8Array(200_000)] }));
    return toBinary(GetBlocksResponseSchema, create(GetBlocksResponseSchema, { blocks }));
  });
  let hasArrived = false;
  const history = new History({ network: "", ledger_id: 1 }, {} as Trust);
  t.mock.method(history, "believe", () => {
    hasArrived = true;
    throw new CheckpointTooOldError();
  });
  await assert.rejects(
    hurry(
      t,
      nodes.ask((attempt) => history.blocks(attempt, 1, { wait: false })),
    ),
  );
  assert.ok(hasArrived);
});
