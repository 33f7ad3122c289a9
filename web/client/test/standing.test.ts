// A running ledger, read through nodes that lag, lie, fall silent, are old or stand behind a proxy.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { connect, GetBlocksResponseSchema, GetHeaderRequestSchema, GetStatusResponseSchema } from "../src/api.js";
import { bodyOf, readBody } from "../src/chain/transaction.js";
import { Client, Key, type Ledger, type Profile, parseTransaction, pay, UnreachableError } from "../src/index.js";
import type { Attempt } from "../src/nodes/nodes.js";
import { History } from "../src/verify/history.js";
import { milestoneIn } from "../src/verify/link.js";
import { ProvenState } from "../src/verify/state.js";
import type { Trust } from "../src/verify/trust.js";
import { Devnet, eventually } from "./devnet.js";
import { placeOf } from "./places.js";
import { answer, silence } from "./stubs.js";

const devnet = new Devnet();
const account = Key.generate().address;
let profile: Profile;
let alice: Key;

/** One call, and the node that it goes to. */
interface Call {
  name: string;
  validator: number;
  ledger: number;
  init: RequestInit | undefined;
  pass: (body?: Uint8Array<ArrayBuffer>) => Promise<Response>;
}

function through(conduct: (call: Call) => Promise<Response>, patienceMs?: number, stored = profile): Client {
  const routing: typeof fetch = (url, init) => {
    const { port, pathname } = new URL(String(url));
    const offsets = profile.providers.map((provider) => Number(port) - Number(new URL(provider).port));
    const validator = offsets.findIndex((offset) => offset === 0 || offset === 1);
    const pass = (body = init?.body) => fetch(url, { ...init, body });
    return conduct({ name: pathname.split("/").at(-1) ?? "", validator, ledger: offsets[validator] ?? -1, init, pass });
  };
  return new Client(stored, { fetch: routing, patienceMs });
}

const withFrozenProvider = () => through(({ ledger, init, pass }) => (ledger === 0 ? silence(init) : pass()));
const refusal = async (code: string, status: number) => Response.json({ code }, { status });
const payOn = async (ledger: Ledger, to = Key.generate().address) =>
  ledger.send(await ledger.sign(alice, { operations: [pay(to, 1)] }));

async function deposits(ledger: Ledger, after?: string): Promise<(string | undefined)[]> {
  const ids = [];
  for await (const { events } of ledger.events({ account, after })) ids.push(...events.map(({ id }) => id));
  return ids;
}

before(async () => {
  await devnet.run("harbor devnet up --detach --accounts 0 --consumers 1 --set block_interval=200ms");
  await devnet.run("harbor balance bob --ledger quill");
  profile = { ...JSON.parse(devnet.read("profile.json")), published: [] };
  alice = new Key(devnet.read("keys", "alice.key"));
});
after(() => devnet.remove());

for (const id of [0, 1]) {
  test(`stuck nodes with a recent block neither end a reader of ledger ${id} nor get its cursor refused`, async () => {
    const honest = await new Client(profile).ledger(id);
    let oldProof = new Uint8Array();
    const recording = through(async ({ name, ledger, pass }) => {
      const response = await pass();
      if (name === "GetStanding" && ledger === id) oldProof = new Uint8Array(await response.clone().arrayBuffer());
      return response;
    });
    const { height: stuckAt } = await (await recording.ledger(id)).standing();
    await payOn(honest);
    const deposit = await payOn(honest, account);
    const stuck = async ({ name, init, pass }: Call) => {
      if (name === "GetStanding") return answer(oldProof);
      if (name === "GetHeader") {
        const request = fromBinary(GetHeaderRequestSchema, init?.body as Uint8Array);
        return pass(toBinary(GetHeaderRequestSchema, { ...request, height: request.height || BigInt(stuckAt) }));
      }
      if (name !== "GetBlocks") return pass();
      const page = fromBinary(GetBlocksResponseSchema, new Uint8Array(await (await pass()).arrayBuffer()));
      page.blocks = page.blocks.filter(({ block }) => Number(block?.header?.height) <= stuckAt);
      return answer(toBinary(GetBlocksResponseSchema, page));
    };
    const oneSlowButCurrent = (call: Call) =>
      call.ledger !== id ? call.pass() : call.validator < 3 ? stuck(call) : sleep(700).then(() => call.pass());
    const allStuck = (call: Call) => (call.ledger === id ? stuck(call) : call.pass());
    const check = async (after: string) => {
      assert.deepEqual(await deposits(await through(oneSlowButCurrent).ledger(id), after), [deposit.id]);
      await assert.rejects(deposits(await through(allStuck, 2000).ledger(id), after), UnreachableError);
    };
    await Promise.all([`${stuckAt}:0@${id}`, `${deposit.height}:0@${id}`].map(check));
  });
}

for (const errorMs of [7000, -300_000]) {
  test(`a running ledger needs no provider, with a clock that is off by ${errorMs} ms`, async (t) => {
    const honest = await new Client(profile).ledger(1);
    const tx = await honest.sign(alice, { operations: [pay(account, 1)] });
    const [receipt, now] = [await honest.send(tx), Date.now];
    t.mock.method(Date, "now", () => now() + errorMs);
    const quill = await withFrozenProvider().ledger("quill");
    assert.deepEqual(await deposits(quill, `${receipt.height}:0@1`), [receipt.id]);
    assert.equal((await quill.standing()).state, "running");
    const stored = parseTransaction(tx.network, tx.bytes.slice());
    assert.equal((await (await withFrozenProvider().ledger(1)).send(stored)).status, "succeeded");
  });
}

test("calls with short deadlines are served while the provider is frozen", async () => {
  const receipt = await payOn(await new Client(profile).ledger(1), account);
  const calls = [
    (client: Client, signal: AbortSignal) => client.ledger("quill", { signal }),
    (client: Client, signal: AbortSignal) => client.verifyReceipt(receipt, { signal }),
    async (client: Client, signal: AbortSignal) =>
      (await client.ledger(1)).events({ account, after: `${receipt.height}:0@1`, signal }).next(),
  ];
  for (const call of calls) {
    // No proof arrives before the deadline of the call that asked for it, so only an earlier call's proof can serve one.
    let [inFlight, deadline] = [0, Promise.resolve<unknown>(undefined)];
    const client = through(async ({ name, ledger, init, pass }) => {
      if (ledger === 0) return silence(init);
      if (name === "GetStanding") return (await Promise.all([pass(), deadline]))[0];
      inFlight++;
      return pass().finally(() => inFlight--);
    });
    // A busy machine needs longer for the rest of the call, so the 100 ms are of ticks at which no node that runs is being asked.
    const idle100ms = async () => {
      for (let ticks = 0, end = Date.now() + 2000; ticks < 10 && Date.now() < end; ticks += inFlight === 0 ? 1 : 0) {
        await sleep(10);
      }
    };
    await eventually(`${call} is served`, () => {
      const caller = new AbortController();
      deadline = idle100ms().then(() => caller.abort());
      return call(client, caller.signal).then(Boolean, () => false);
    });
  }
});

test("a stuck node behind a balancer's one URL does not use up the patience", async () => {
  let calls = 0;
  const balancing = ({ name, init, pass }: Call) => (name === "GetStanding" && ++calls <= 2 ? silence(init) : pass());
  const provider = await through(balancing, undefined, { ...profile, providers: profile.providers.slice(0, 1) }).ledger(
    0,
  );
  assert.equal((await provider.standing()).state, "running");
});

test("a builder's ledger takes a built-in payment through one URL", async () => {
  const ledgers = { quill: { id: 1, slot: 1, height: 0, application: "auction" } };
  const shop = new Client({ ...profile, ledgers, providers: profile.providers.slice(0, 1) });
  assert.equal((await payOn(await shop.ledger(1))).status, "succeeded");
});

test("a payment and a plain read ask for no standing", async () => {
  const names: string[] = [];
  const quill = await through(({ name, pass }) => {
    names.push(name);
    return pass();
  }).ledger(1);
  await payOn(quill);
  await Promise.all([quill.header(), quill.queryUnverified("balance", { account })]);
  assert.ok(names.includes("Watch") && !names.includes("GetStanding"), String(names));
});

test("nodes of a ledger on rules 5 cannot pass for old ones, whose word would end a reader", async () => {
  const feigning = through(({ name, pass }) => (name === "GetStanding" ? refusal("unimplemented", 501) : pass()), 1000);
  await assert.rejects((await feigning.ledger(1)).standing(), UnreachableError);
});

test("on rules 4 too, no node's word ends a reader or refuses a cursor", async (t) => {
  t.mock.getter(ProvenState.prototype, "rules", () => 4);
  const feigning = through(
    ({ name, ledger, pass }) => (name === "GetStanding" && ledger === 1 ? refusal("unimplemented", 501) : pass()),
    3000,
  );
  const read = async (after?: string) => deposits(await feigning.ledger(1), after);
  await Promise.all([undefined, "999999:0@1"].map((after) => assert.rejects(read(after), UnreachableError)));
});

test("silence leaves a receipt undecided, unless the caller says that it is offline", async () => {
  const receipt = await payOn(await new Client(profile).ledger(1));
  const vault = through(() => Promise.reject(new TypeError("fetch failed")), 300);
  await assert.rejects(vault.verifyReceipt(receipt), { name: "UndecidedError", message: /offline: true/ });
  const final = await payOn(await new Client(profile).ledger(0));
  assert.deepEqual(await vault.verifyReceipt(final), final);
  assert.deepEqual(await vault.verifyReceipt(receipt, { offline: true }), receipt);
});

test("every call outlasts a proxy's 429, 502, 503 and 504", async () => {
  const outlast = async (status: number) => {
    const refused = new Set<string>();
    const client = through(async ({ name, validator, ledger, pass }) => {
      const call = `${name} ${validator} ${ledger}`;
      if (refused.has(call)) return pass();
      refused.add(call);
      return Response.json({ message: "try later" }, { status });
    });
    const quill = await client.ledger("quill");
    assert.equal((await quill.application()).description.name, "payments");
    const { id, height } = await payOn(quill, account);
    assert.ok((await deposits(quill, `${height}:0@1`)).includes(id));
  };
  await Promise.all([429, 502, 503, 504].map(outlast));
});

test("a URL's password goes to the proxy of each ledger, and into no error", async () => {
  const providers = profile.providers.map((url) => url.replace("//", "//exchange:plum%40teapot@"));
  const logins = new Set<string | null>();
  const noting = ({ init, pass }: Call) => {
    logins.add(new Headers(init?.headers).get("Authorization"));
    return pass();
  };
  await payOn(await through(noting, undefined, { ...profile, providers }).ledger("quill"));
  assert.deepEqual([...logins], [`Basic ${btoa("exchange:plum@teapot")}`]);
  for (const url of [
    "http://exchange:teapot@127.0.0.1:1",
    "http://exchange:teapot@127.0.0.256",
    "exchange:teapot@host",
  ]) {
    const provider = await new Client({ ...profile, providers: [url] }, { patienceMs: 1 }).ledger(0);
    await assert.rejects(provider.header(), (error) => !inspect(error, { depth: null }).includes("teapot"));
  }
});

/** Passes a call on, and keeps the first blocks of any page. */
async function withPagesOf(count: number, { name, pass }: Call): Promise<Response> {
  const response = await pass();
  if (name !== "GetBlocks" || !response.ok) return response;
  const page = fromBinary(GetBlocksResponseSchema, new Uint8Array(await response.arrayBuffer()));
  return answer(toBinary(GetBlocksResponseSchema, { ...page, blocks: page.blocks.slice(0, count) }));
}

test("a follower is told when its nodes give no block, and cannot prove that there is none", async () => {
  const { height } = (await (await new Client(profile).ledger(1)).header()).header;
  const cutOff = async (call: Call) => {
    if (call.ledger === 0) return call.pass();
    if (call.name === "GetStanding") return refusal("unavailable", 503);
    if (call.name !== "GetHeader") return withPagesOf(0, call);
    return call.pass(toBinary(GetHeaderRequestSchema, create(GetHeaderRequestSchema, { height: BigInt(height) })));
  };
  const waiting = (cause: Error) => {
    if (/no node of quill/.test(cause.message)) throw new Error("told");
  };
  const quill = await through(cutOff, 3000).ledger(1);
  const options = { after: `${height + 1}:0@1`, follow: true, waiting, signal: AbortSignal.timeout(60_000) };
  await assert.rejects(quill.events(options).next(), /told/);
});

test("a follower refuses a cursor that the ledger has not reached", async () => {
  const quill = await new Client(profile).ledger(1);
  const pages = quill.events({ after: "999999:1@1", follow: true, signal: AbortSignal.timeout(60_000) });
  await assert.rejects(pages.next(), /past the newest block/);
});

test("a node that gives one block at a time loses its turn", async () => {
  const honest = await new Client(profile).ledger(1);
  await eventually("there is a backlog", async () => (await honest.header()).header.height > 8);
  const asked = new Set<number>();
  const quill = await through((call) => {
    if (call.name === "GetBlocks") asked.add(call.validator);
    return withPagesOf(1, call);
  }).ledger(1);
  await quill.header();
  for await (const { cursor } of quill.events({ account })) if (placeOf(cursor) === "6:0@1") break;
  assert.ok(asked.size > 1);
});

test("a node cannot have the search for an expired payment begin at the first block", async () => {
  const honest = await new Client(profile).ledger(1);
  const { header } = await honest.header(3);
  const first = await honest.header(1);
  const history = new History(honest.domain, { believe: async () => first } as unknown as Trust);
  const attempt = { service: { getHeader: async () => ({}) }, options: {} } as unknown as Attempt;
  await assert.rejects(history.firstSince(attempt, Date.parse(header.time)), /falsely named block 1/);
});

test("a proof that leaves out the milestones does not show that there are none", async () => {
  const node = connect(await devnet.api("v0", "quill"));
  const { block, proof } = await node.getMilestone({ height: 1n });
  const root = block?.header?.state ?? "";
  assert.throws(() => milestoneIn(root, Buffer.from(`00${root}`, "hex"), 1), /leaves out/);
  const wanted = Number(block?.header?.height) > 1024 ? 1024 : undefined;
  assert.equal(milestoneIn(root, proof, 1)?.height, wanted);
});

test("a false status does not set what a payment offers", async () => {
  const lying = through(async ({ name, pass }) => {
    if (name !== "GetStatus") return pass();
    const status = fromBinary(GetStatusResponseSchema, new Uint8Array(await (await pass()).arrayBuffer()));
    Object.assign(status.terms ?? {}, { fee: 777n });
    return answer(toBinary(GetStatusResponseSchema, { ...status, statePrice: 777n }));
  });
  for (const id of [0, 1]) {
    const offer = async (client: Client) =>
      readBody(bodyOf((await (await client.ledger(id)).sign(alice, { operations: [pay(account, 1)] })).bytes)).maxFee;
    const right = await offer(new Client(profile));
    // The proof gets only a moment.
    await eventually("the offer is the proven one", async () => (await offer(lying)) === right);
  }
});

test("a payment and a reader wait for a new ledger's first block", async () => {
  // Until then its nodes give only their status, their genesis and their description.
  let refusals = 12;
  const launching = ({ name, ledger, pass }: Call) =>
    ledger === 1 && !/Status|Genesis|Application/.test(name) && refusals-- > 0 ? refusal("not_found", 404) : pass();
  const quill = await through(launching, undefined, { ...profile, ledgers: {} }).ledger("quill");
  const [application, receipt, page] = await Promise.all([quill.application(), payOn(quill), quill.events().next()]);
  assert.deepEqual(
    [application.description.name, receipt.status, placeOf(page.value?.cursor)],
    ["payments", "succeeded", "2:0@1"],
  );
});
