// A consumer that makes quick blocks.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { GetBlockRequestSchema } from "../src/api.js";
import { Client, Key, pay } from "../src/index.js";
import { Devnet, eventually } from "./devnet.js";

const devnet = new Devnet();

before(() => devnet.run("harbor devnet up --detach --accounts 0 --validators 1 --consumers 1 --block-gap 70ms"));
after(() => devnet.remove());

test("receipts and events of quick blocks are proven like any other", async () => {
  const quill = await new Client(JSON.parse(devnet.read("profile.json"))).ledger("quill");
  const [alice, payee] = [new Key(devnet.read("keys", "alice.key")), Key.generate().address];
  const count = 8;
  for (let i = 0; i < count; i++) {
    await quill.send(await quill.sign(alice, { operations: [pay(payee, 1)] }));
  }
  let seen = 0;
  for await (const page of quill.events({ account: payee })) seen += page.events.length;
  assert.equal(seen, count);
});

test("the memos of a page's blocks are read together, and each event keeps its own", async () => {
  const profile = JSON.parse(devnet.read("profile.json"));
  const quill = await new Client(profile).ledger("quill");
  const [alice, payee] = [new Key(devnet.read("keys", "alice.key")), Key.generate().address];
  const payWith = async (memo: string) =>
    (await quill.send(await quill.sign(alice, { operations: [pay(payee, 1)], memo }))).height;
  // A reader's first page has 16 blocks, and must hold two payments.
  let [first, second] = [await payWith("rent"), await payWith("rent")];
  while (second - first >= 16) [first, second] = [second, await payWith("rent")];
  for (const memo of ["a", "b", "c"]) await payWith(memo);

  const asked = new Set<number>();
  const noting: typeof fetch = (url, init) => {
    if (String(url).endsWith("/GetBlock"))
      asked.add(Number(fromBinary(GetBlockRequestSchema, init?.body as Uint8Array).height));
    return fetch(url, init);
  };
  const reader = await new Client(profile, { fetch: noting }).ledger("quill");
  const seen: string[] = [];
  for await (const { events } of reader.events({ account: payee, after: `${first}:0@1` })) {
    if (seen.length === 0) await eventually("a later block's memo is asked for", async () => asked.size > 1);
    seen.push(...events.map(({ memo }) => memo));
  }
  assert.deepEqual(seen, ["rent", "rent", "a", "b", "c"]);
});
