// A client that runs for long, while nodes move or misbehave.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { GetBlocksResponseSchema, shiftPort } from "../src/api.js";
import { Client, ExpiredError, Key, type Profile, pay } from "../src/index.js";
import { Devnet, eventually } from "./devnet.js";
import { answer, silence } from "./stubs.js";

const devnet = new Devnet();
let profile: Profile;
let alice: Key;

before(async () => {
  await devnet.run("harbor devnet up --detach --accounts 0 --consumers 1 --set block_interval=200ms");
  await devnet.run("harbor balance bob --ledger quill");
  profile = JSON.parse(devnet.read("profile.json"));
  alice = new Key(devnet.read("keys", "alice.key"));
});
after(() => devnet.remove());

const payment = () => ({ operations: [pay(Key.generate().address, 1)] });

test("a node that keeps sending junk does not hold up the proof of an expiry", async () => {
  // It is the first that is asked for blocks. The client may have left the profile's first by then.
  let junky: string | undefined;
  const flooding: typeof fetch = async (url, init) => {
    if (String(url).endsWith("/GetBlocks")) junky ??= String(url);
    if (String(url) !== junky) return fetch(url, init);
    const body = new ReadableStream({ pull: async (stream) => stream.enqueue(await sleep(50, new Uint8Array(5000))) });
    return new Response(body, { headers: { "Content-Type": "application/proto" } });
  };
  const quill = await new Client(profile, { fetch: flooding }).ledger(1);
  const tx = await quill.sign(alice, { ...payment(), expiryMs: Date.now() - 1 });
  await eventually("a block outlives it", async () => Date.parse((await quill.header()).header.time) > tx.expiryMs);
  await assert.rejects(quill.send(tx, { signal: AbortSignal.timeout(60_000) }), ExpiredError);
  assert.ok(junky);
});

test("a client outlives every URL that it started with", async () => {
  // The profile is from when the validators had other addresses, of which one still leads to a node.
  const [first = "", old, own] = [profile.providers[0], "http://old.invalid", "http://own.invalid:7000"];
  const oldUrl = `${old}:${new URL(first).port}`;
  let hasGone = false;
  const moving: typeof fetch = async (url, init) => {
    const { hostname } = new URL(String(url));
    if (hostname === "own.invalid" || (hostname === "old.invalid" && hasGone)) throw new TypeError("fetch failed");
    return fetch(String(url).replace(old, `http://${new URL(first).hostname}`), init);
  };
  const validators = profile.checkpoint.validators.map((one) => ({
    ...one,
    address: `old.invalid:${one.name.length}`,
  }));
  const checkpoint = { ...profile.checkpoint, provider_height: 0, validators };
  const client = new Client(
    { ...profile, checkpoint, providers: [oldUrl, own], published: [oldUrl] },
    { fetch: moving },
  );
  const [provider, quill] = [await client.ledger(0), await client.ledger(1)];
  await devnet.run("harbor stake delegate --from alice --validator v0 --amount 1");
  await eventually("it has followed", async () => {
    await provider.header();
    return !client.profile.providers.includes(oldUrl);
  });
  hasGone = true;
  assert.deepEqual([...client.profile.providers].sort(), [own, ...profile.providers].sort());
  assert.equal(client.profile.look_due, undefined);
  assert.equal((await quill.send(await quill.sign(alice, payment()))).status, "succeeded");
});

test("short runs that store their profile follow a move that the set does not show", async () => {
  const gone = "http://gone.invalid:7000";
  const local: typeof fetch = async (url, init) => {
    if (String(url).includes(".invalid")) throw new TypeError("fetch failed");
    return fetch(url, init);
  };
  const run = async (stored: Profile) => {
    const client = new Client(stored, { fetch: local });
    await client.ledger(1);
    return client.profile;
  };
  const urls = [profile.providers[0] ?? "", gone];
  const first = await run({ ...profile, providers: urls, published: urls, look_due: false, looked_height: 0 });
  assert.ok(first.looked_at);
  assert.equal((await run(first)).looked_at, first.looked_at, "a run without a look does not put the next one off");

  let later = first;
  await eventually("a run has followed", async () => {
    later = await run({ ...first, looked_at: new Date(Date.now() - 60_000).toISOString() });
    return !later.providers.includes(gone);
  });
  assert.deepEqual([...later.providers].sort(), [...profile.providers].sort());
  assert.ok(String(later.looked_at) >= first.looked_at);
  assert.ok(Number(later.looked_height) > 0);
});

test("events end though the clock is wrong and a node is frozen", async (t) => {
  const frozen = shiftPort(profile.providers.at(-1) ?? "", 1) ?? "";
  const freezing: typeof fetch = (url, init) => (String(url).startsWith(frozen) ? silence(init) : fetch(url, init));
  const { height } = (await (await new Client(profile).ledger(1)).header()).header;
  const now = Date.now;
  t.mock.method(Date, "now", () => now() - 30_000);
  const quill = await new Client(profile, { fetch: freezing }).ledger(1);
  let end = 0;
  for await (const { cursor } of quill.events({ after: `${height}:0@1`, signal: AbortSignal.timeout(120_000) })) {
    end = Number.parseInt(cursor, 10);
  }
  assert.ok(end > height);
});

test("events do not end early after an outage that falls on their first page", async () => {
  const newest = async () => (await (await new Client(profile).ledger(0)).header()).header.height;
  await eventually("the first blocks are no longer recent", async () => (await newest()) > 40);
  const saved = await newest();
  let isDown = false;
  // The first pages have one block. The outage lasts until the next is asked for, or for three rounds of all nodes.
  let refusals = 3 * profile.providers.length;
  const failing: typeof fetch = async (url, init) => {
    const isPage = String(url).endsWith("/GetBlocks");
    isDown &&= !isPage && refusals-- > 0;
    if (isDown) throw new TypeError("the link is down");
    const response = await fetch(url, init);
    if (!isPage || !response.ok) return response;
    const page = fromBinary(GetBlocksResponseSchema, new Uint8Array(await response.arrayBuffer()));
    const [first] = page.blocks;
    if (Number(first?.block?.header?.height) < 4) page.blocks = page.blocks.slice(0, 1);
    return answer(toBinary(GetBlocksResponseSchema, page));
  };
  const provider = await new Client({ ...profile, published: [], ledgers: {} }, { fetch: failing }).ledger(0);
  let end = 0;
  for await (const { cursor } of provider.events({})) {
    if (end === 0) isDown = true;
    end = Number.parseInt(cursor, 10);
  }
  assert.ok(end > saved, `they end at ${end}, before ${saved}`);
});
