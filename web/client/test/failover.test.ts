// What the client concludes from nodes that refuse, fall silent or serve another ledger. No ledger runs here.

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { type TestContext, test } from "node:test";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { connect, GetStatusResponseSchema, ProgressSchema, QueryResponseSchema } from "../src/api.js";
import { parseDistinct } from "../src/chain/json.js";
import {
  ExpiredError,
  Key,
  parseTransaction,
  pay,
  sign,
  type Transaction,
  UndecidedError,
  UnreachableError,
} from "../src/index.js";
import { Ledger } from "../src/ledger/ledger.js";
import { Dispatch } from "../src/ledger/send.js";
import { type Attempt, Nodes } from "../src/nodes/nodes.js";
import { Catalog } from "../src/standing/catalog.js";
import { History } from "../src/verify/history.js";
import type { Trust } from "../src/verify/trust.js";
import { answer, silence } from "./stubs.js";

type Conduct = (call: string, init?: RequestInit) => Promise<Response>;

const domain = { network: "ab".repeat(32), ledger_id: 1 };
const key = Key.generate();

/** Returns nodes that behave as given, in the order in which they are first called. */
function nodesOf(conducts: Conduct[], patienceMs?: number): Nodes {
  const met: string[] = [];
  const calling: typeof fetch = (url, init) => {
    const { origin, pathname } = new URL(String(url));
    if (!met.includes(origin)) met.push(origin);
    return (conducts[met.indexOf(origin)] ?? assert.fail())(pathname.split("/").at(-1) ?? "", init);
  };
  const urls = conducts.map((_, index) => `http://node${index}.invalid`);
  return new Nodes("quill", urls, { fetch: calling, patienceMs });
}

function ledgerOf(conducts: Conduct[], patienceMs?: number): Ledger {
  // These nodes send no header, so nothing is verified.
  const nodes = nodesOf(conducts, patienceMs);
  const trust = { checkpoint: { network: domain.network } } as Trust;
  const ledgers = { quill: { id: 1, slot: 1, height: 0 } };
  const catalog = new Catalog({ ledgers }, trust, (name) => (name === "quill" ? nodes : new Nodes(name, [], {})));
  return new Ledger(catalog.lastHolder("quill") ?? assert.fail(), catalog);
}

const serving =
  (ledgerId: number, answerJson = "25", network = domain.network): Conduct =>
  async (call) =>
    answer(
      call === "GetStatus"
        ? toBinary(GetStatusResponseSchema, create(GetStatusResponseSchema, { network, ledgerId }))
        : toBinary(QueryResponseSchema, create(QueryResponseSchema, { answerJson, leaseEndMs: 2n ** 47n })),
    );
const saying =
  (progress: MessageInitShape<typeof ProgressSchema>, otherwise = serving(1)): Conduct =>
  async (call) =>
    call === "Watch" ? answer(toBinary(ProgressSchema, create(ProgressSchema, progress)), true) : otherwise(call);
const refusing = (code: string, otherwise?: Conduct) => saying({ refusals: [{ code }] }, otherwise);
const frozen: Conduct = (_, init) => silence(init);
const failing =
  (code: string): Conduct =>
  () =>
    Promise.reject(new TypeError("fetch failed", { cause: Object.assign(new Error(code), { code }) }));

function storedPayment(more: { account?: string; after?: string } = {}): Transaction {
  const { bytes } = sign(domain, key, { operations: [pay(key.address, 1)], memo: "invoice 7", maxFee: 1, ...more });
  return parseTransaction(domain.network, bytes);
}

/** Sends a payment, and aborts once every node has had its turn and one more try begins. */
function sendTo(...conducts: Conduct[]) {
  const stopper = new AbortController();
  let tries = 0;
  const counted = conducts.map(
    (conduct): Conduct =>
      (call, init) => {
        if (call === "Watch" && ++tries > conducts.length) stopper.abort();
        return conduct(call, init);
      },
  );
  return ledgerOf(counted).send(storedPayment(), { signal: stopper.signal });
}

test("a payment is not called refused while a node that gave no answer may hold it", async () => {
  const refuses = refusing("unknown_sender");
  await assert.rejects(sendTo(refuses, frozen), UndecidedError);
  await assert.rejects(sendTo(refuses, failing("ECONNRESET"), refuses), UndecidedError);
  await assert.rejects(sendTo(refuses, failing("ECONNREFUSED"), refuses), { name: "RefusedError" });
});

test("a refusal from behind a balancer does not answer an earlier try at the same URL", async () => {
  const [stopper, behind] = [new AbortController(), [failing("ECONNRESET"), refusing("unknown_sender")]];
  const balancer: Conduct = (call, init) => {
    if (call !== "Watch") return serving(1)(call);
    if (behind.length === 0) stopper.abort();
    return (behind.shift() ?? frozen)(call, init);
  };
  await assert.rejects(ledgerOf([balancer]).send(storedPayment(), { signal: stopper.signal }), UndecidedError);
});

/** Returns a dispatch on a ledger whose blocks are all later than the transaction's expiry. */
function lateDispatch(t: TestContext, tx: Transaction): Dispatch {
  const history = new History(domain, {} as Trust);
  t.mock.method(history, "firstSince", async () => 1);
  t.mock.method(history, "blocks", async () => [{ header: { time: new Date(tx.expiryMs + 1).toISOString() } }]);
  const checks = { checkForms: async () => {}, findLastChance: async () => undefined };
  return new Dispatch({ id: 1, name: "quill", nodes: nodesOf([refusing("expired")]), history }, tx, checks);
}

test("only the bytes that were signed, on their own network, are called expired", async (t) => {
  for (const tx of [storedPayment(), storedPayment({ account: Key.generate().address })]) {
    const altered = tx.bytes.slice();
    altered.set([0x38], Buffer.from(altered).indexOf("invoice 7") + 8);
    await assert.rejects(lateDispatch(t, tx).run(undefined), ExpiredError);
    for (const other of [parseTransaction(domain.network, altered), parseTransaction("cd".repeat(32), tx.bytes)]) {
      await assert.rejects(lateDispatch(t, other).run(undefined), /UndecidedError.*altered or signed for another/);
    }
  }
});

test("a send that has waited for its predecessor leaves no listener, which Node would keep for ever", async (t) => {
  const listening = t.mock.method(EventTarget.prototype, "addEventListener");
  const combining = t.mock.method(AbortSignal, "any");
  const head = lateDispatch(t, storedPayment());
  const following = lateDispatch(t, storedPayment({ after: head.tx.id })).run(head);
  const signal = combining.mock.calls[0]?.result ?? assert.fail();
  await new Promise(setImmediate);
  assert.ok(listening.mock.calls.some((call) => call.this === signal));
  await Promise.allSettled([head.run(undefined, AbortSignal.abort()), following]);
  assert.deepEqual(getEventListeners(signal, "abort"), []);
});

test("an answer whose check waits for the network does not hide another node", async () => {
  const nodes = nodesOf([serving(7), serving(1)]);
  const checking = async ({ service, options }: Attempt) => {
    const { ledgerId } = await service.getStatus({}, options);
    if (ledgerId !== 1) await silence({ signal: options.signal });
    return ledgerId;
  };
  const stopper = new AbortController();
  const limit = setTimeout(() => stopper.abort(), 30_000);
  assert.equal(await nodes.ask(checking, stopper.signal).finally(() => clearTimeout(limit)), 1);
});

test("a halt is reported only when every node has been asked whether it holds the payment", async () => {
  const halted = refusing("halted");
  await assert.rejects(sendTo(halted, halted, saying({ answersRequest: true })), UndecidedError);
  await assert.rejects(sendTo(halted, halted, halted), { name: "RefusedError", code: "halted" });
});

test("a node that is catching up may hold a payment through a halt, and one that is down does not count", async () => {
  const halted = refusing("halted");
  await assert.rejects(sendTo(halted, halted, refusing("catching_up")), UndecidedError);
  await assert.rejects(sendTo(halted, halted, failing("ECONNREFUSED")), { name: "RefusedError", code: "halted" });
});

test("after a refusal as expired, no other refusal ends a send", async () => {
  await assert.rejects(sendTo(refusing("expired"), refusing("fee_too_low"), refusing("fee_too_low")), UndecidedError);
});

test("a node of another ledger neither refuses a payment nor answers a query", async () => {
  await assert.rejects(sendTo(refusing("wrong_ledger"), refusing("wrong_ledger")), UndecidedError);
  const foreign = refusing("bad_signature", serving(1, "", "cd".repeat(32)));
  await assert.rejects(sendTo(foreign, foreign), UndecidedError);
  assert.equal(await ledgerOf([serving(7, "777"), serving(1)]).queryUnverified("balance"), 25);
  await assert.rejects(ledgerOf([serving(7)], 1).statusUnverified(), UnreachableError);
});

test("silent nodes do not hide one that answers", async () => {
  const ledger = ledgerOf([frozen, frozen, frozen, frozen, frozen, serving(1)]);
  assert.equal((await ledger.statusUnverified()).ledgerId, 1);
});

test("a call that ends unanswered leaves other nodes to the next", async () => {
  const [nodes, stopper] = [nodesOf([frozen, frozen, frozen]), new AbortController()];
  const { service: first } = nodes.attempt();
  const asking = nodes.ask(({ service, options }) => service.getStatus({}, options), stopper.signal);
  stopper.abort();
  await assert.rejects(asking);
  assert.notEqual(nodes.attempt().service, first);
});

test("a string keeps its byte-order mark", async () => {
  const marked = serving(1, "\uFEFFvase");
  assert.equal((await connect("http://node.invalid", () => marked("Query")).query({})).answerJson, "\uFEFFvase");
});

test("a name may not repeat in one object", () => {
  for (const text of ['{"a":1,"a":2}', '{"a":{"b":1},"\\u0041" :2}', '[{"s":1,"\u017f":2}]']) {
    assert.throws(() => parseDistinct(text), /appears twice/);
  }
  const text = '{"a":"}\\":","b":[{"a":"a"},{"a":"{"}]}';
  assert.deepEqual(parseDistinct(text), JSON.parse(text));
});

test("an empty account is refused, and does not mean everyone's events", async () => {
  await assert.rejects(
    ledgerOf([serving(1)], 1)
      .events({ account: "" })
      .next(),
    /is not an address/,
  );
});

test("a proxy that names a time to retry gets no call before then", async (t) => {
  let [now, calls] = [0, 0];
  t.mock.method(performance, "now", () => now);
  const limiting = async () =>
    ++calls > 1 ? serving(1)("GetStatus") : new Response("", { status: 429, headers: { "Retry-After": "2" } });
  const node = connect("http://node.invalid", limiting);
  for (now of [0, 1999]) await assert.rejects(node.getStatus({}), /HTTP status 429/);
  now = 2000;
  assert.deepEqual([(await node.getStatus({})).ledgerId, calls], [1, 2]);
});
