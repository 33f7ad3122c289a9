import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type Draft, Key, type Ledger, pay, type Signer, webCryptoSigner } from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
let quill: Ledger;
let alice: Key;

before(async () => {
  await devnet.run("harbor devnet up --detach --accounts 0 --consumers 0 --set block_interval=200ms");
  await devnet.run("harbor consumer launch quill --app payments --fee 2 --from alice --fund alice=1000000");
  quill = await new Client(JSON.parse(devnet.read("profile.json"))).ledger("quill");
  alice = new Key(devnet.read("keys", "alice.key"));
});
after(() => devnet.remove());

const send = async (signer: Signer, draft: Draft) => quill.send(await quill.sign(signer, draft));
const balance = (account: string) => quill.queryUnverified<number>("balance", { account });

async function unextractable(algorithm: { name: string; namedCurve?: string }) {
  const pair = await crypto.subtle.generateKey(algorithm, false, ["sign", "verify"]);
  assert.ok("privateKey" in pair);
  return webCryptoSigner(pair);
}

test("a key that WebCrypto keeps pays", async () => {
  const dave = await unextractable({ name: "Ed25519" });
  await send(alice, { operations: [pay(dave.address, 100)] });
  await send(dave, { operations: [pay(alice.address, 30)] });
  assert.equal(await balance(dave.address), 68);
});

test("a signer's bad signature is caught, and a silent one is given up", async () => {
  const [{ publicKey }, draft] = [alice, { operations: [pay(alice.address, 1)], maxFee: 2 }];
  const otherKey: Signer = { publicKey, sign: async (digest) => Key.generate().sign(digest) };
  await assert.rejects(quill.sign(otherKey, draft), /gave a bad signature/);
  const silent: Signer = { publicKey, sign: () => new Promise(() => {}) };
  await assert.rejects(quill.sign(silent, draft, { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("a preview gives the events, the fee and the application's message, and changes nothing", async () => {
  const [bob, { publicKey }] = [Key.generate(), alice];
  const draft = { operations: [pay(bob.address, 7)] };
  const preview = await quill.simulate({ publicKey }, draft);
  assert.equal(await balance(bob.address), 0);
  assert.equal((await quill.simulate(bob, draft)).failure, "unknown_sender");
  assert.deepEqual(
    [preview.status, preview.fee, preview.events],
    ["would_succeed", 2, (await send(alice, draft)).events],
  );

  const { status, failure, message } = await quill.simulate(bob, draft);
  assert.deepEqual([status, failure, message], ["would_fail", "insufficient_funds", `${bob.address} holds 5, not 7`]);
});
