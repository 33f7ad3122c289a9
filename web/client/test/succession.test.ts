// A devnet whose founders are replaced and paid, and then sign what they like.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { bytesToHex } from "@noble/hashes/utils.js";
import { commitDigest, type Header, hashHeader } from "../src/chain/header.js";
import { encodeResult, ResultTree } from "../src/chain/result.js";
import { ValidatorSet } from "../src/chain/set.js";
import { Client, Key, type Profile, pay, type Receipt } from "../src/index.js";
import { makeReceipt } from "../src/light/receipt.js";
import { Devnet, eventually } from "./devnet.js";

const devnet = new Devnet();
const founders = ["v0", "v1", "v2", "v3"];
let genuine: Receipt;
let onRetired: Receipt;
let founding: Profile;

/** A profile whose checkpoint is of this moment. */
async function freshProfile(): Promise<Profile> {
  await devnet.run("harbor validator list");
  return JSON.parse(devnet.read("profile.json"));
}

/** A period also lasts as many blocks as it has intervals, and a busy machine needs over a minute for a retirement's 900. */
async function withinBlocks(what: string, holds: () => Promise<boolean>): Promise<void> {
  const newest = async () => (await devnet.run<{ height: number }>("harbor query overview --ledger provider")).height;
  let height = await newest();
  for (const limit = height + 2000; !(await holds()); await sleep(250)) {
    assert.ok(height < limit, `gave up waiting until ${what}`);
    const last = height;
    await eventually(`the provider passes block ${last}`, async () => {
      height = await newest();
      return height > last;
    });
  }
}

before(async () => {
  const periods = "--set block_interval=10ms --set unbonding_period=6s --set trust_period=6s --set maturity_period=1s";
  await devnet.run(`harbor devnet up --detach --accounts 0 --consumers 2 --standby 4 ${periods}`);
  const alice = new Key(devnet.read("keys", "alice.key"));
  founding = await freshProfile();
  const quill = await new Client(founding).ledger("quill");
  genuine = await quill.send(await quill.sign(alice, { operations: [pay(Key.generate().address, 1)] }));
  onRetired = await devnet.run<Receipt>("harbor pay --ledger tessel --from alice --to bob --amount 1");
  await devnet.retire("tessel", withinBlocks);
  for (const name of founders) {
    await devnet.run(`harbor stake undelegate --from ${name} --validator ${name} --amount 1000000`);
  }
  await withinBlocks("the founders are paid", async () => {
    return (await devnet.run<{ withdrawals: unknown[] }>("harbor stake show v3")).withdrawals.length === 0;
  });
  // A busy machine needs over a minute for a milestone.
  for (let height = 0, deadline = Date.now() + 180_000; height <= 1100; ) {
    assert.ok(Date.now() < deadline, `gave up waiting for quill's milestone at block ${height}`);
    const last = height;
    await eventually(`quill passes block ${last}`, async () => {
      height = (await quill.header()).header.height;
      return height > last;
    });
    await sleep(250);
  }
});
after(() => devnet.remove());

/** Has the founders certify a payment that never happened. */
function forge(fields: Partial<Header>): Receipt {
  const result = { id: genuine.id, events: genuine.events.map((event) => ({ ...event, amount: 1_000_000 })) };
  const tree = new ResultTree([result, { id: "00".repeat(32), events: [] }].map(encodeResult));
  const header = { ...genuine.header, tx_count: 1, results: tree.root, ...fields };
  const certificate = { ...genuine.certificate, height: header.height, block: hashHeader(header), signers: "0f" };
  certificate.signatures = founders.map((name) =>
    bytesToHex(new Key(devnet.read("devnet", name, "signing", "1.key")).sign(commitDigest(header, certificate))),
  );
  const signed = { header, certificate, signers: new ValidatorSet(genuine.signers) };
  return makeReceipt("quill", signed, { ...result, index: 0, proof: tree.prove(0) });
}

test("founders who have been paid cannot forge a receipt, at its own height or at the present", async () => {
  const client = new Client(await freshProfile());
  await assert.rejects(client.verifyReceipt(forge({})), /is forged/);
  for (const height of [1000, 1_000_000_000]) {
    await assert.rejects(client.verifyReceipt(forge({ height, time: new Date().toISOString() })), /been replaced/);
  }
});

test("their true receipt verifies from the milestone above it", async () => {
  const calls: { url: string; page: string }[] = [];
  const counting: typeof fetch = (url, init) => {
    if (String(url).endsWith("GetAncestors")) calls.push({ url: String(url), page: String(init?.body) });
    return fetch(url, init);
  };
  assert.deepEqual(await new Client(await freshProfile(), { fetch: counting }).verifyReceipt(genuine), genuine);
  // If one node is slow with a page, others are asked for it too.
  assert.equal(new Set(calls.map(({ page }) => page)).size, Math.ceil((1024 - genuine.height) / 512));
  assert.equal(new Set(calls.map(({ url, page }) => url + page)).size, calls.length);
});

test("their true receipt verifies offline once either client has proven it, and a forged one does not", async () => {
  const online = new Client(await freshProfile());
  await online.verifyReceipt(genuine);
  await assert.rejects(online.verifyReceipt(forge({})));
  const file = join(devnet.home, "receipt.json");
  writeFileSync(file, JSON.stringify(genuine));
  await devnet.run("harbor receipt verify", file);
  const { proven_blocks } = JSON.parse(devnet.read("profile.json"));
  assert.deepEqual(online.profile.proven_blocks, proven_blocks);
  const vault = new Client({ ...online.profile, providers: [] });
  assert.deepEqual(await vault.verifyReceipt(genuine), genuine);
  await assert.rejects(vault.verifyReceipt(forge({})), /been replaced/);
});

test("nodes overrule a block that the profile calls proven", async () => {
  const forged = forge({});
  const proven_blocks = [genuine.certificate.block, forged.certificate.block];
  const misled = new Client({ ...(await freshProfile()), proven_blocks });
  assert.deepEqual(await misled.verifyReceipt(genuine), genuine);
  await assert.rejects(misled.verifyReceipt(forged), /is forged/);
});

test("a client that has not heard of their replacement refuses a forgery, and proves a receipt for its vault", async () => {
  const quiet = () => new Client({ ...founding, trust_for: "0s" });
  await assert.rejects(quiet().verifyReceipt(forge({})), /is forged/);
  const online = quiet();
  await online.verifyReceipt(genuine);
  const { proven_blocks } = online.profile;
  const vault = new Client({ ...(await freshProfile()), proven_blocks, providers: [] });
  assert.deepEqual(await vault.verifyReceipt(genuine), genuine);
});

test("such a client refuses a forgery from the future too, and takes no checkpoint from it", async () => {
  const ledgers = { quill: { id: 1, slot: 1, height: 0 } };
  for (const fields of [{ height: 1_000_000 }, { provider_height: 1_000_000 }]) {
    const client = new Client({ ...founding, ledgers, trust_for: "0s" }, { patienceMs: 2000 });
    await assert.rejects(client.verifyReceipt(forge(fields)), /there is no block 1000000/);
    assert.ok(client.profile.checkpoint.validators.every(({ name }) => !founders.includes(name)));
  }
});

test("a retired ledger that only they signed verifies from the provider's tip", async () => {
  const client = new Client(await freshProfile());
  assert.equal((await client.verifyReceipt(onRetired)).id, onRetired.id);
  const { header } = await (await client.ledger("tessel")).header();
  assert.ok(header.height > onRetired.height);
});

test("a profile recovers from a false height", async () => {
  const client = new Client({ ...(await freshProfile()), ledgers: { quill: { id: 1, slot: 1, height: 1e9 } } });
  const { header } = await (await client.ledger("quill")).header();
  assert.deepEqual(client.profile.ledgers?.quill, {
    id: 1,
    slot: 1,
    currency: 1,
    application: "payments",
    height: header.height,
    time: header.time,
  });
});
