// A consumer whose blocks are so far apart that its newest is often not recent.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type Profile } from "../src/index.js";
import { Devnet, eventually } from "./devnet.js";
import { placeOf } from "./places.js";

const devnet = new Devnet();
let profile: Profile;

before(async () => {
  await devnet.run("harbor devnet up --detach --accounts 0 --validators 1 --consumers 1 --set block_interval=10s");
  await devnet.run("harbor balance bob --ledger quill");
  profile = JSON.parse(devnet.read("profile.json"));
});
after(() => devnet.remove());

test("a ledger with slow blocks is read without the provider", async () => {
  const withoutProvider: typeof fetch = async (url, init) => {
    if (profile.providers.includes(new URL(String(url)).origin)) throw new TypeError("fetch failed");
    return fetch(url, init);
  };
  const connect = () => new Client(profile, { fetch: withoutProvider, patienceMs: 1000 });
  const watched = await connect().ledger(1);
  await eventually("the newest block is not recent", async () => {
    const ageMs = Date.now() - Date.parse((await watched.header()).header.time);
    return ageMs > 5000;
  });
  const [byName, page] = await Promise.all([connect().ledger("quill"), (await connect().ledger(1)).events().next()]);
  assert.equal((await byName.header()).header.ledger_id, 1);
  assert.equal(placeOf(page.value?.cursor), "2:0@1");
});
