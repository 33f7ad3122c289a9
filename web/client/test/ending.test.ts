// A ledger halts and is retired, with a transaction that no block holds and none has outlived.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { GetBlocksResponseSchema, GetHeaderRequestSchema, GetStatusResponseSchema, shiftPort } from "../src/api.js";
import { Writer } from "../src/chain/codec.js";
import { digestOf } from "../src/chain/hash.js";
import { hashHeader } from "../src/chain/header.js";
import { findEnd } from "../src/ending.js";
import { ClosingSchema } from "../src/gen/harbor/v1/ledger_pb.js";
import { History } from "../src/history.js";
import { Client, ExpiredError, Key, type Profile, pay, type Transaction } from "../src/index.js";
import { Lineage } from "../src/lineage.js";
import { Nodes } from "../src/nodes.js";
import { Trust } from "../src/trust.js";
import { Devnet, eventually } from "./devnet.js";
import { answer, silence } from "./stubs.js";

const devnet = new Devnet();
let profile: Profile;
let saved: Transaction;
let lost: Transaction;

/** Sends through nodes that show the true closings of only so many keys, which are first those given. */
async function send(tx: Transaction, closers: number, first: string[] = []) {
  const shown = new Set(first);
  const hiding: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (!String(url).endsWith("/GetStatus") || !response.ok) return response;
    const status = fromBinary(GetStatusResponseSchema, new Uint8Array(await response.arrayBuffer()));
    for (const closing of status.node?.closings ?? []) {
      if (shown.size < closers) shown.add(closing.key);
      if (!shown.has(closing.key)) closing.signature = new Uint8Array(64);
    }
    return answer(toBinary(GetStatusResponseSchema, status));
  };
  return (await new Client(profile, { fetch: hiding, patienceMs: 4000 }).ledger(2)).send(tx);
}

/** Returns what gives each ledger's source, by its id. */
function sourcesThrough(through: typeof fetch) {
  const nodesAt = (slot: number) =>
    new Nodes(
      `slot ${slot}`,
      profile.providers.flatMap((url) => shiftPort(url, slot) ?? []),
      { fetch: through },
    );
  const trust = new Trust(profile.checkpoint, 0, nodesAt(0));
  return (id: number) => {
    const history = new History({ network: profile.network, ledger_id: id }, trust);
    return { id, name: `ledger ${id}`, nodes: nodesAt(id), history };
  };
}

/** Gives a new client's view of the retired ledger, with a slow clock and one node of the provider frozen. */
function withFrozenProviderNode(t: TestContext) {
  const [frozen = "", now, schedule] = [profile.providers.at(-1), Date.now, setTimeout];
  let [underWay, answeredAt] = [0, 0];
  const freezing: typeof fetch = async (url, init) => {
    if (String(url).startsWith(frozen)) return silence(init);
    underWay++;
    try {
      const response = await fetch(url, init);
      return new Response(await response.arrayBuffer(), response);
    } finally {
      [underWay, answeredAt] = [underWay - 1, performance.now()];
    }
  };
  // Only the frozen node uses up the 2 s of a brief look-up. A busy machine's slow answers start them again.
  const patiently = (expire: (...values: unknown[]) => void, ms: number, ...values: unknown[]) => {
    const isBusy = () => ms === 2000 && (underWay > 0 || performance.now() - answeredAt < 1000);
    const timer: NodeJS.Timeout = schedule(() => (isBusy() ? timer.refresh() : expire(...values)), ms);
    return timer;
  };
  t.mock.method(globalThis, "setTimeout", patiently);
  t.mock.method(Date, "now", () => now() - 600_000);
  const sourceOf = sourcesThrough(freezing);
  return { tessel: sourceOf(2), lineage: new Lineage(sourceOf(0), async (id) => sourceOf(id)) };
}

const outcomeOf = (tx: Transaction, closers: number, first?: string[]) =>
  send(tx, closers, first).catch((error: unknown) => error);
const expires = (closers: number, first?: string[]) =>
  eventually("it is proven expired", async () => (await outcomeOf(lost, closers, first)) instanceof ExpiredError);

before(async () => {
  // The last blocks are read after a rotation of keys, which must not race the release of the old ones.
  const periods = "--set block_interval=200ms --set trust_period=8s --set maturity_period=1s --set unbonding_period=1h";
  await devnet.run(`harbor devnet up --detach --accounts 0 --consumers 2 ${periods}`);
  // After two transfers, the provider has read a block that is not the first.
  for (let sent = 0; sent < 2; sent++) {
    await devnet.run(
      "harbor transfer send --ledger tessel --to-ledger provider --from alice --to bob --amount 5 --wait",
    );
  }
  profile = JSON.parse(devnet.read("profile.json"));
  const [alice, tessel] = [new Key(devnet.read("keys", "alice.key")), await new Client(profile).ledger(2)];
  const payment = () =>
    tessel.sign(alice, { operations: [pay(Key.generate().address, 1)], expiryMs: Date.now() + 15_000 });
  saved = await payment();
  await tessel.send(saved);
  await devnet.run("harbor-lab fault relay-stop --ledger tessel");
  lost = await payment();
  await devnet.retire("tessel");
  await eventually("its time has passed", async () => Date.now() > lost.expiryMs);
});
after(() => devnet.remove());

test("a quorum that has closed a retired ledger decides its last transactions, and half does not", async () => {
  await expires(3);
  assert.equal((await send(saved, 3)).status, "succeeded");
  assert.ok(!((await outcomeOf(lost, 2)) instanceof ExpiredError));
});

test("events do not end early where the last blocks cannot be had, and a certificate shows them", async () => {
  const { height: last } = (await (await new Client(profile).ledger(2)).header()).header;
  // Every node stands at the block before the last, except to a question for that one by its height.
  const lagging: typeof fetch = async (url, init) => {
    if (String(url).endsWith("/GetHeader") && tesselPorts.has(new URL(String(url)).port)) {
      const request = fromBinary(GetHeaderRequestSchema, init?.body as Uint8Array);
      request.height ||= BigInt(last - 1);
      return fetch(url, { ...init, body: toBinary(GetHeaderRequestSchema, request) });
    }
    const response = await fetch(url, init);
    if (!String(url).endsWith("/GetBlocks") || !response.ok) return response;
    const page = fromBinary(GetBlocksResponseSchema, new Uint8Array(await response.arrayBuffer()));
    page.blocks = page.blocks.filter(({ block }) => Number(block?.header?.height) < last);
    return answer(toBinary(GetBlocksResponseSchema, page));
  };
  const tesselPorts = new Set(profile.providers.map((url) => String(Number(new URL(url).port) + 2)));
  const tessel = await new Client({ ...profile, ledgers: {} }, { fetch: lagging, patienceMs: 2000 }).ledger(2);
  const readAll = async () => {
    for await (const page of tessel.events({ after: `${last - 2}:0@2` })) assert.ok(page.cursor);
  };
  await assert.rejects(readAll, new RegExp(`lacks block ${last}`));
});

test("closings prove no end at a block that another is certified to follow, or below one that the provider has read", async () => {
  const tessel = await new Client(profile).ledger(2);
  const { height: last } = (await tessel.header()).header;
  const tesselPorts = new Set(profile.providers.map((url) => String(Number(new URL(url).port) + 2)));
  const endWhere = async (showsLast: boolean, closedAt = last - 1) => {
    const early = (await tessel.header(closedAt)).header;
    const digest = digestOf("closing", new Writer().hash(early.network).uint(2).hash(hashHeader(early)).finish());
    const closingEarly: typeof fetch = async (url, init) => {
      if (!tesselPorts.has(new URL(String(url)).port)) return fetch(url, init);
      if (String(url).endsWith("/GetHeader")) {
        const request = fromBinary(GetHeaderRequestSchema, init?.body as Uint8Array);
        if (!request.height || !showsLast) request.height = BigInt(closedAt);
        return fetch(url, { ...init, body: toBinary(GetHeaderRequestSchema, request) });
      }
      const response = await fetch(url, init);
      if (!String(url).endsWith("/GetStatus") || !response.ok) return response;
      const status = fromBinary(GetStatusResponseSchema, new Uint8Array(await response.arrayBuffer()));
      const { node = assert.fail("the status names no node") } = status;
      const key = new Key(devnet.read("devnet", node.validator, "signing", "1.key"));
      node.closings = [create(ClosingSchema, { key: key.publicKey, signature: key.sign(digest) })];
      return answer(toBinary(GetStatusResponseSchema, status));
    };
    const sourceOf = sourcesThrough(closingEarly);
    return findEnd(sourceOf(2), new Lineage(sourceOf(0), async (id) => sourceOf(id)));
  };
  assert.equal(await endWhere(false), last - 1);
  assert.equal(await endWhere(true), undefined);
  const provider = await new Client(profile).ledger(0);
  const { reported_height } = await provider.queryUnverified<{ reported_height: number }>("ledger", { id: 2 });
  assert.equal(await endWhere(false, reported_height), reported_height);
  assert.equal(await endWhere(false, reported_height - 1), undefined);
});

test("a frozen node of the provider hides no ledger's end from a slow clock", async (t) => {
  const { height: last } = (await (await new Client(profile).ledger(2)).header()).header;
  const { tessel, lineage } = withFrozenProviderNode(t);
  assert.equal(await findEnd(tessel, lineage), last);
});

test("a validator that has changed its key counts as a closer only once both keys have signed", async () => {
  const keysOf = ({ checkpoint }: Profile) => checkpoint.validators.map(({ key }) => key);
  const old = keysOf(profile);
  for (const validator of ["v0", "v1", "v2"]) {
    await new Devnet(join(devnet.home, "devnet", validator)).run("harbor validator rotate-key");
  }
  const fresh = () => keysOf(profile).filter((key) => !old.includes(key));
  await eventually("the checkpoint has the new keys", async () => {
    await devnet.run("harbor balance alice --ledger provider");
    profile = JSON.parse(devnet.read("profile.json"));
    return fresh().length === 3;
  });
  await expires(0, [...old, ...fresh()]);
  assert.ok(!((await outcomeOf(lost, 0, old)) instanceof ExpiredError), "the old keys may have nothing to lose");
  assert.ok(!((await outcomeOf(lost, 0, keysOf(profile))) instanceof ExpiredError), "the new ones had no seat");
});

test("a successor decides them with no such signature", async () => {
  await devnet.proposeSuccessor("tessel");
  await devnet.approveSuccessor("tessel");
  await expires(0);
  assert.equal((await send(saved, 0)).status, "succeeded");
});

test("a payment in a block past the handover is undone", async (t) => {
  const { height } = await send(saved, 0);
  t.mock.method(Lineage.prototype, "endOf", async () => ({ takeover: { successor: 3, lastHeight: height - 1 } }));
  await assert.rejects(send(saved, 0), { name: "UndoneError", successor: 3 });
});

test("a payment past the handover is undone also to a clock that shows the time of the last block", async (t) => {
  const ledger = await new Client(profile).ledger(2);
  const [{ header }, now] = [await ledger.header(), Date.now];
  const lagMs = now() - Date.parse(header.time);
  t.mock.method(Date, "now", () => now() - lagMs);
  t.mock.method(Lineage.prototype, "endOf", async () => ({ takeover: { successor: 3, lastHeight: 1 } }));
  await assert.rejects(ledger.send(saved), { name: "UndoneError", successor: 3 });
});

test("a payment on a stopped ledger is undecided while the provider cannot say whether it was undone", async (t) => {
  t.mock.method(Lineage.prototype, "endOf", () => Promise.reject(new Error("silence")));
  await assert.rejects(send(saved, 0), { name: "UndecidedError" });
});

test("a follower by id reads a retired ledger whose name has passed to a stranger, and one by name is told", async () => {
  const client = new Client(JSON.parse(devnet.read("profile.json")));
  const byName = await client.ledger("quill");
  await devnet.retire("quill");
  await devnet.run("harbor consumer launch quill --app payments --from alice --fund alice=10");
  const follow = (ledger: typeof byName) => ledger.events({ after: "0:0@1", follow: true }).next();
  await eventually("the name's follower is told", () =>
    follow(byName).then(
      () => false,
      (error: unknown) => /name quill has passed/.test(String(error)),
    ),
  );
  assert.equal((await follow(await client.ledger(1))).value?.cursor, "2:0@1");
});

test("a frozen node of the provider hides no takeover from a slow clock", async (t) => {
  const { tessel, lineage } = withFrozenProviderNode(t);
  await lineage.lookForSuccessor(tessel);
  assert.ok(tessel.history.isTakenOver);
});

const knownIssue = { todo: "journal/bug-slow-clock-frozen-node-hides-end.md" };
test("a frozen node of the provider hides no end from a slow clock after a rotation of keys", knownIssue, async (t) => {
  const { tessel, lineage } = withFrozenProviderNode(t);
  assert.notEqual(await findEnd(tessel, lineage), undefined);
});
