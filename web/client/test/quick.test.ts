// A consumer that makes quick blocks.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, Key, pay } from "../src/index.js";
import { Devnet } from "./devnet.js";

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
