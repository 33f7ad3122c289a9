// Answers that stop halfway, come slowly, or never end, over real connections. No ledger runs here.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, toBinary } from "@bufbuild/protobuf";
import { Code, connect, QueryResponseSchema } from "../src/api.js";
import { Nodes } from "../src/nodes.js";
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
  let [free, carried] = [Promise.resolve(), 0];
  const thin: Conduct = async (response) => {
    for (let sent = 0; sent < page.length && !response.destroyed; sent += 5000, carried += 5000) {
      free = free.then(() => sleep(50));
      await free;
      response.write(page.subarray(sent, sent + 5000));
    }
    response.end();
  };
  assert.equal(await ask(t, [thin, thin, thin, thin], 3000), 500_000);
  assert.ok(carried < 3 * page.length, `the link carried ${carried} bytes`);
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
    pull: (stream) => (++mebibytes > 128 ? stream.close() : stream.enqueue(new Uint8Array(1 << 20))),
  });
  const flooding = async () => new Response(body, { headers: { "Content-Type": "application/proto" } });
  await assert.rejects(connect("http://node.invalid", flooding).query({}), { code: Code.ResourceExhausted });
  assert.ok(mebibytes < 128);
});
