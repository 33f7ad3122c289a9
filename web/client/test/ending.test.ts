// A ledger halts and is retired, with a transaction that no block holds and none has outlived.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import {
  GetBlocksResponseSchema,
  GetHeaderRequestSchema,
  QueryRequestSchema,
  QueryResponseSchema,
} from "../src/api.js";
import { Client, ExpiredError, Key, type Profile, parseTransaction, pay, type Transaction } from "../src/index.js";
import { Provider } from "../src/standing/provider.js";
import { Devnet, eventually } from "./devnet.js";
import { placeOf } from "./places.js";
import { answer, silence } from "./stubs.js";

const devnet = new Devnet();
let profile: Profile;
let saved: Transaction;
let lost: Transaction;
let whileHalted: string;

/** Sends stored bytes from a new client, to which some of the provider's nodes give no answer. */
async function send({ network, bytes }: Transaction, frozen: readonly string[] = [], signal?: AbortSignal) {
  const freezing: typeof fetch = (url, init) =>
    frozen.includes(new URL(String(url)).origin) ? silence(init) : fetch(url, init);
  const tessel = await new Client(profile, { fetch: freezing, patienceMs: 4000 }).ledger(2);
  return tessel.send(parseTransaction(network, bytes.slice()), { signal });
}

function setClockBack(t: TestContext, lagMs: number): void {
  const now = Date.now;
  t.mock.method(Date, "now", () => now() - lagMs);
}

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
  await eventually("it halts", async () => (await tessel.statusUnverified()).state === "halted");
  whileHalted = (await tessel.standing()).state;
  await devnet.retire("tessel");
  await eventually("its time has passed", async () => Date.now() > lost.expiryMs);
  await eventually("its end is recorded", async () => (await tessel.standing()).state === "ended");
});
after(() => devnet.remove());

test("a halted ledger stands still, and the provider then records that block as its last", async () => {
  assert.equal(whileHalted, "stopped");
  const tessel = await new Client(profile).ledger("tessel");
  const { header, certificate } = await tessel.header();
  assert.deepEqual(await tessel.standing(), { state: "ended", height: header.height, hash: certificate.block });
  await assert.rejects(tessel.events({ after: `${header.height + 2}:0@2` }).next(), /what followed was undone/);
});

test("the record of a retired ledger's end decides its last transactions", async () => {
  await assert.rejects(send(lost), ExpiredError);
  assert.equal((await send(saved)).status, "succeeded");
});

test("a profile that has seen a block past the end can still read the ledger", async () => {
  const { height, time } = (await (await new Client(profile).ledger(2)).header()).header;
  const tessel = { id: 2, slot: 2, height: height + 1, time };
  const client = new Client({ ...profile, ledgers: { tessel } }, { patienceMs: 2000 });
  assert.ok(await (await client.ledger(2)).queryUnverified("supply"));
  assert.deepEqual(client.profile.ledgers?.tessel, { ...tessel, height, ended: true });
});

test("no query is answered from a block past the end", async () => {
  let ahead: string | undefined;
  const oneIsAhead: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (!String(url).endsWith("/Query") || !response.ok) return response;
    const given = fromBinary(QueryResponseSchema, new Uint8Array(await response.clone().arrayBuffer()));
    if (given.proof.length === 0) ahead ??= String(url);
    if (String(url) !== ahead) return response;
    const undone = { ...given, height: given.height + 1n, answerJson: '"undone"' };
    return new Response(toBinary(QueryResponseSchema, undone), { headers: { "content-type": "application/proto" } });
  };
  const tessel = await new Client(profile, { fetch: oneIsAhead }).ledger(2);
  assert.notEqual(await tessel.queryUnverified("supply"), "undone");
  assert.ok(ahead);
});

test("no query is answered from a block before the end", async () => {
  const lagging: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (!String(url).endsWith("/Query") || !response.ok) return response;
    const given = fromBinary(QueryResponseSchema, new Uint8Array(await response.clone().arrayBuffer()));
    const { minHeight } = fromBinary(QueryRequestSchema, init?.body as Uint8Array);
    if (given.proof.length > 0 || minHeight >= given.height) return response;
    const old = { ...given, height: given.height - 1n, answerJson: '"old"' };
    return new Response(toBinary(QueryResponseSchema, old), { headers: { "content-type": "application/proto" } });
  };
  const tessel = await new Client(profile, { fetch: lagging }).ledger(2);
  assert.notEqual(await tessel.queryUnverified("supply"), "old");
});

test("without the provider they are undecided, also to a clock that shows the time of the last block", async (t) => {
  const { header } = await (await new Client(profile).ledger(2)).header();
  setClockBack(t, Date.now() - Date.parse(header.time));
  await Promise.all([
    assert.rejects(
      send(lost, profile.providers, AbortSignal.timeout(8000)),
      (error) => !(error instanceof ExpiredError),
    ),
    assert.rejects(send(saved, profile.providers), { name: "UndecidedError" }),
    assert.rejects(send(saved, profile.providers, new AbortController().signal), { name: "UndecidedError" }),
  ]);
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

test("a frozen node of the provider hides no end from a slow clock, before or after a rotation of keys", async (t) => {
  const check = async () => {
    setClockBack(t, 600_000);
    for (const frozen of [profile.providers.slice(0, 1), profile.providers.slice(-1)]) {
      await assert.rejects(send(lost, frozen), ExpiredError);
    }
    t.mock.restoreAll();
  };
  await check();
  const keysOf = ({ checkpoint }: Profile) => checkpoint.validators.map(({ key }) => key);
  const old = keysOf(profile);
  for (const validator of ["v0", "v1", "v2"]) {
    await new Devnet(join(devnet.home, "devnet", validator)).run("harbor validator rotate-key");
  }
  await eventually("the checkpoint has the new keys", async () => {
    await devnet.run("harbor balance alice --ledger provider");
    profile = JSON.parse(devnet.read("profile.json"));
    return keysOf(profile).filter((key) => !old.includes(key)).length === 3;
  });
  await check();
});

test("a successor changes neither answer", async () => {
  await devnet.proposeSuccessor("tessel");
  await devnet.approveSuccessor("tessel");
  await assert.rejects(send(lost), ExpiredError);
  assert.equal((await send(saved)).status, "succeeded");
});

test("a payment past the end is undone, whatever the clock shows, and with or without a signal or a successor", async (t) => {
  const [{ height }, { header }] = [await send(saved), await (await new Client(profile).ledger(2)).header()];
  for (const successor of [3, undefined]) {
    t.mock.method(Provider.prototype, "record", async () => ({
      state: "retired",
      successor,
      end: { height: height - 1 },
    }));
    await assert.rejects(send(saved), { name: "UndoneError", successor });
    setClockBack(t, Date.now() - Date.parse(header.time));
    await assert.rejects(send(saved), { name: "UndoneError", successor });
    await assert.rejects(send(saved, [], new AbortController().signal), { name: "UndoneError", successor });
    t.mock.restoreAll();
  }
});

/** Makes the provider's record say that a vote has ended the ledger at a height. */
function voteEnd(t: TestContext, height: number): void {
  const { readOnce } = Provider.prototype;
  const ended = { end: { height }, isClosed: false };
  t.mock.method(Provider.prototype, "record", async () => ({ state: "retired", ...ended }));
  t.mock.method(Provider.prototype, "readOnce", async function (this: Provider, ...asked: Parameters<typeof readOnce>) {
    const read = await readOnce.apply(this, asked);
    return { ...read, record: { ...read.record, ...ended } };
  });
}

test("a payment that a vote may have undone is void, and never expired", async (t) => {
  const { height } = await send(saved);
  voteEnd(t, height - 1);
  await assert.rejects(send(lost), { name: "VoidError" });
  const lackingIt: typeof fetch = async (url, init) => {
    if (String(url).endsWith("/Watch")) throw new Error("down");
    const response = await fetch(url, init);
    if (!String(url).endsWith("/GetBlocks") || !response.ok) return response;
    const page = fromBinary(GetBlocksResponseSchema, new Uint8Array(await response.arrayBuffer()));
    page.blocks = page.blocks.filter(({ block }) => Number(block?.header?.height) < height);
    return answer(toBinary(GetBlocksResponseSchema, page));
  };
  const tessel = await new Client(profile, { fetch: lackingIt }).ledger(2);
  await assert.rejects(tessel.send(parseTransaction(saved.network, saved.bytes.slice())), { name: "VoidError" });
});

test("neither a silent provider nor a slow clock lets a query be answered from an undone block", async (t) => {
  const { header } = await (await new Client(profile).ledger(2)).header();
  let isSilent = false;
  const silencing: typeof fetch = (url, init) =>
    isSilent && profile.providers.includes(new URL(String(url)).origin) ? silence(init) : fetch(url, init);
  const tessel = await new Client(profile, { fetch: silencing, patienceMs: 2000 }).ledger(2);
  isSilent = true;
  await assert.rejects(tessel.queryUnverified("supply"), /it is unknown whether tessel has ended/);

  voteEnd(t, header.height - 1);
  setClockBack(t, Date.now() - Date.parse(header.time));
  const behind = await new Client(profile, { patienceMs: 2000 }).ledger(2);
  await assert.rejects(behind.queryUnverified("supply"), /was undone/);
});

test("a halted ledger answers without the provider while it cannot have been retired", async () => {
  let isSilent = false;
  const waitingForDays: typeof fetch = async (url, init) => {
    if (profile.providers.includes(new URL(String(url)).origin)) return isSilent ? silence(init) : fetch(url, init);
    const response = await fetch(url, init);
    if (!String(url).endsWith("/Query") || !response.ok) return response;
    const given = fromBinary(QueryResponseSchema, new Uint8Array(await response.arrayBuffer()));
    const patient = toBinary(QueryResponseSchema, { ...given, leastWaitMs: 432_000_000n });
    return new Response(patient, { headers: { "content-type": "application/proto" } });
  };
  const tessel = await new Client(profile, { fetch: waitingForDays }).ledger(2);
  isSilent = true;
  assert.ok(await tessel.queryUnverified("supply"));
});

test("a payment past the end is undone also if the first node that is asked is down", async (t) => {
  voteEnd(t, (await send(saved)).height - 1);
  let offers = 0;
  const firstIsDown: typeof fetch = (url, init) =>
    String(url).endsWith("/Watch") && offers++ === 0 ? Promise.reject(new Error("down")) : fetch(url, init);
  const tessel = await new Client(profile, { fetch: firstIsDown }).ledger(2);
  await assert.rejects(tessel.send(parseTransaction(saved.network, saved.bytes.slice())), { name: "UndoneError" });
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
  assert.equal(placeOf((await follow(await client.ledger(1))).value?.cursor), "2:0@1");
});

test("a frozen node of the provider hides no takeover from a slow clock", async (t) => {
  setClockBack(t, 600_000);
  const freezing: typeof fetch = (url, init) =>
    String(url).startsWith(profile.providers[0] ?? "") ? silence(init) : fetch(url, init);
  assert.equal((await (await new Client(profile, { fetch: freezing }).ledger(2)).standing()).successor, 3);
});
