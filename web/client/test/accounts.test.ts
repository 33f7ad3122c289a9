import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  accounts,
  assets,
  Client,
  cosign,
  type Draft,
  inspect,
  Key,
  type Ledger,
  parseTransaction,
  pay,
  type Signer,
  webCryptoSigner,
} from "../src/index.js";
import { Devnet, eventually } from "./devnet.js";

const devnet = new Devnet();
let client: Client;
let quill: Ledger;
let alice: Key;

before(async () => {
  await devnet.run("harbor devnet up --detach --accounts 0 --validators 1 --consumers 0 --set block_interval=200ms");
  await devnet.run("harbor consumer launch quill --app payments --fee 2 --from alice --fund alice=1000000");
  client = new Client(JSON.parse(devnet.read("profile.json")));
  quill = await client.ledger("quill");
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

test("two of three keys pay, together or by a proposal, and take the account to another ledger", async () => {
  const [bob, carol, dave] = [
    await unextractable({ name: "ECDSA", namedCurve: "P-256" }),
    Key.generate(),
    Key.generate(),
  ];
  const keychain = { threshold: 2, keys: [alice.address, bob.address, carol.address] };
  const { events } = await send(alice, { operations: [accounts.create(keychain)] });
  const account = events.find(({ kind }) => kind === "keys:set")?.to ?? "";
  await send(alice, { operations: [pay(account, 100)] });

  const rent = { account, operations: [pay(dave.address, 5)], memo: "rent" };
  assert.equal((await quill.simulate(bob, rent)).failure, "not_authorized");
  assert.equal((await quill.simulate(account, rent)).status, "would_succeed");
  await client.verifyReceipt(JSON.stringify(await send(bob, { ...rent, cosigners: [carol] })));
  await send(alice, { operations: [accounts.propose(account, rent, Date.now() + 3_600_000)] });
  await send(carol, { operations: [accounts.approve(account, 1)], payer: alice.address, payerSigners: [alice] });
  await send(carol, { ...rent, proposal: 1 });
  assert.equal(await balance(dave.address), 10);

  const next = { threshold: 1, keys: [dave.address] };
  const invitation = assets.send({ ledger: 0, to: account, asset: 1, amount: 1, memo: accounts.invitation(next) });
  await send(alice, { account, cosigners: [bob], operations: [accounts.setKeys(next), invitation] });
  assert.equal((await send(dave, rent)).status, "succeeded");
  const [provider, opening] = [await client.ledger(0), { operations: [accounts.open(account, next)] }];
  await eventually(
    "the invitation arrives",
    async () => (await provider.simulate(alice, opening)).status === "would_succeed",
  );
});

test("a player without funds grants a session, and a payer elsewhere reads each transaction and bears its fee", async () => {
  const [player, phone] = [Key.generate(), Key.generate()];
  const sponsored = async (signer: Signer, draft: Draft) => {
    const { network, bytes } = await quill.sign(signer, { ...draft, account: player.address, payer: alice.address });
    const received = parseTransaction(network, bytes.slice());
    const { sender, payer, operations } = inspect(received);
    assert.deepEqual([sender, payer, operations[0]?.body], [player.address, alice.address, draft.operations[0]?.body]);
    return quill.send(await cosign(received, "payer", alice));
  };
  const session = {
    key: phone.address,
    untilMs: Date.now() + 3_600_000,
    operations: ["pay"],
    budgets: [{ asset: 1, amount: 3 }],
  };
  await sponsored(player, { operations: [accounts.grant(session)] });
  await send(alice, { operations: [pay(player.address, 10)] });
  const three = { operations: [pay(alice.address, 3)] };
  assert.equal((await sponsored(phone, three)).status, "succeeded");
  assert.equal((await sponsored(phone, three)).failure, "over_session_budget");
  assert.equal((await sponsored(player, { operations: [accounts.revoke(phone.address)] })).status, "succeeded");
  assert.equal(await balance(player.address), 7);
  await devnet.run("harbor-lab audit");
});

test("a change of keys names those that it replaces, and the first key then signs before the others", async () => {
  const [first, second] = [Key.generate(), Key.generate()];
  const account = first.address;
  await send(alice, { operations: [pay(account, 100)] });
  const operations = [
    accounts.expectKeys({ threshold: 1, keys: [account] }),
    accounts.setKeys({ threshold: 2, keys: [account, second.address] }),
  ];
  assert.equal((await send(first, { operations })).status, "succeeded");
  const again = await cosign(await quill.sign(first, { account, operations }), "sender", second);
  assert.equal((await quill.send(again)).failure, "keys_changed_meanwhile");
});
