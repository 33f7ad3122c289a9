import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { create, type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import {
  EndorsementSchema,
  GetApplicationResponseSchema,
  GetBlockResponseSchema,
  GetBlocksResponseSchema,
  GetGenesisResponseSchema,
  ProgressSchema,
  QueryResponseSchema,
  RefusalSchema,
} from "../src/api.js";
import { Writer } from "../src/chain/codec.js";
import { digestOf } from "../src/chain/hash.js";
import {
  AfterFailedError,
  assets,
  Client,
  type Description,
  ExpiredError,
  issuer,
  items,
  Key,
  type Ledger,
  loans,
  type NodeOptions,
  type Operation,
  type PlacedEvent,
  type Profile,
  pay,
  type Receipt,
  sign,
  sponsor,
  stake,
  transferOf,
  UndecidedError,
  UnreachableError,
} from "../src/index.js";
import { Devnet, eventually } from "./devnet.js";

const devnet = new Devnet();
let profile: Profile;
let alice: Key;

before(async () => {
  await devnet.run("harbor devnet up --detach --accounts 0");
  profile = { ...JSON.parse(devnet.read("profile.json")), ledgers: {} };
  alice = new Key(devnet.read("keys", "alice.key"));
});
after(() => devnet.remove());

const open = (name: string, options?: NodeOptions) => new Client(profile, options).ledger(name);
const balance = (ledger: Ledger, { address }: Key) => ledger.queryUnverified<number>("balance", { account: address });
const send = async (ledger: Ledger, ...operations: Operation[]) =>
  ledger.send(await ledger.sign(alice, { operations }));

/** Makes every node's answers to one call pass through `change`, which may also throw to lose them. */
function lying<Schema extends DescMessage>(
  call: string,
  schema: Schema,
  change: (answer: MessageShape<Schema>) => void,
): NodeOptions {
  const tampered: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (!String(url).endsWith(`/${call}`) || !response.ok) return response;
    const rewrite = (bytes: Uint8Array) => {
      const answer = fromBinary(schema, bytes);
      change(answer);
      return toBinary(schema, answer);
    };
    const headers = { "Content-Type": response.headers.get("Content-Type") ?? "" };
    if (call === "Watch") return new Response(response.body?.pipeThrough(rewriting(rewrite)), { headers });
    return new Response(rewrite(new Uint8Array(await response.arrayBuffer())), { headers });
  };
  return { fetch: tampered, patienceMs: 3000 };
}

/** Rewrites each message of a stream. One has a byte of flags and four of length before it. */
function rewriting(rewrite: (message: Uint8Array) => Uint8Array): TransformStream<Uint8Array, Uint8Array> {
  let held = Buffer.alloc(0);
  return new TransformStream({
    transform(chunk, out) {
      held = Buffer.concat([held, chunk]);
      while (held.length >= 5 && held.length >= 5 + held.readUInt32BE(1)) {
        const [envelope, message] = [Buffer.from(held.subarray(0, 5)), held.subarray(5, 5 + held.readUInt32BE(1))];
        const rewritten = envelope[0] === 0 ? rewrite(message) : message;
        envelope.writeUInt32BE(rewritten.length, 1);
        out.enqueue(Buffer.concat([envelope, rewritten]));
        held = held.subarray(5 + message.length);
      }
    },
  });
}

async function eventsOf(ledger: Ledger, account: string, after?: string): Promise<PlacedEvent[]> {
  const events = [];
  for await (const page of ledger.events({ account, after })) events.push(...page.events);
  return events;
}

test("a founder opens an account and pays its fee, and the player acts by name", async () => {
  await devnet.run("harbor consumer launch arcade --app items --fee 2 --from alice --fund alice=100");
  const [arcade, player] = [await open("arcade"), Key.generate()];
  const game = await arcade.application();
  const mint = game.operation("mint", { item: 7, attributes: { rarity: "epic", kind: "sword" } });
  assert.deepEqual({ ...mint, builtIn: true }, items.mint(7, { attributes: { rarity: "epic", kind: "sword" } }));
  assert.throws(() => game.operation("give", { item: player.address, to: 7 }), {
    name: "ArgumentError",
    field: "item",
  });
  await assert.rejects(game.queryUnverified("item", {}), /field "item": it is missing/);

  await send(arcade, sponsor(player.address, 5));
  assert.equal((await arcade.send(await arcade.sign(player, { operations: [mint] }))).status, "succeeded");
  assert.equal((await game.queryUnverified<{ owner: string }>("item", { item: 7 })).owner, player.address);
  assert.equal(await game.queryUnverified("harbor-credit", { account: player.address }), 3);
});

test("an issuer mints, burns, freezes, pauses and allows", async () => {
  await devnet.run("harbor consumer launch usd --app payments --from alice --issuer alice");
  const [usd, holder] = [await open("usd"), Key.generate().address];
  const failureOf = async (...operations: Operation[]) =>
    (await usd.send(await usd.sign(alice, { operations }))).failure;
  await send(usd, issuer.mint(alice.address, 50), issuer.burn(8), issuer.allow(1), issuer.allow(2), issuer.forbid(1));
  assert.equal(await failureOf(issuer.freeze(holder), pay(holder, 1)), "account_frozen");
  assert.equal(await failureOf(issuer.pause(), pay(holder, 1)), "currency_paused");
  await send(usd, issuer.freeze(holder), issuer.pause(), issuer.unfreeze(holder), issuer.unpause(), pay(holder, 1));
  type Report = { supply: number; destinations: { allowed: boolean }[] };
  const { supply, destinations } = await (await usd.application()).queryUnverified<Report>("harbor-currency", {});
  assert.deepEqual([supply, ...destinations.map(({ allowed }) => allowed)], [42, false, false, true]);
});

test("a query's whole numbers stay exact, however large", async () => {
  const large = 2n ** 53n + 1n;
  const builders = lying("Query", QueryResponseSchema, (answer) => {
    if (/^\d+$/.test(answer.answerJson)) answer.answerJson = `[${large},7]`;
  });
  const quill = await open("quill", builders);
  assert.deepEqual(await quill.queryUnverified("balance", { account: Key.generate().address }), [large, 7]);
  await assert.rejects((await open("tessel")).queryUnverified("item", { item: large }), new RegExp(`${large}`));
});

test("nodes without a third of the power cannot change what an operation's fields mean", async () => {
  const { domain } = await open("tessel");
  const faulty = new Key(devnet.read("devnet", "v0", "signing", "1.key"));
  const swapping = (liars: number) =>
    lying("GetApplication", GetApplicationResponseSchema, (answer) => {
      if (liars-- <= 0) return;
      const text = answer.descriptionJson.replace(/"item"|"price"/g, (name) =>
        name === '"item"' ? '"price"' : '"item"',
      );
      const digest = digestOf(
        "description",
        new Writer().hash(domain.network).uint(domain.ledger_id).string(text).finish(),
      );
      answer.descriptionJson = text;
      // Beside the node's signature of the true text go the faulty validator's, twice, and a stranger's.
      for (const key of [faulty, faulty, Key.generate()]) {
        const signature = Buffer.from(key.sign(digest)).toString("hex");
        answer.endorsements.push(create(EndorsementSchema, { key: key.publicKey, signature }));
      }
    });
  const game = await (await open("tessel", swapping(2))).application();
  assert.deepEqual(game.operation("sell", { price: 2, item: 1 }).body, items.sell(1, 2).body);
  await assert.rejects((await open("tessel", swapping(4))).application(), /only by 1000000 of 4000000/);
});

test("a built-in operation that the ledger reads differently is neither signed nor sent", async () => {
  const { domain } = await open("tessel");
  // This stands for a builder's ledger: half of the power signs a `sell` that takes the price first.
  const builders = lying("GetApplication", GetApplicationResponseSchema, (answer) => {
    const description: Description = JSON.parse(answer.descriptionJson);
    description.operations.find(({ name }) => name === "sell")?.arguments.fields?.reverse();
    answer.descriptionJson = JSON.stringify(description);
    const signed = new Writer().hash(domain.network).uint(domain.ledger_id).string(answer.descriptionJson);
    answer.endorsements = ["v0", "v1"].map((validator) => {
      const key = new Key(devnet.read("devnet", validator, "signing", "1.key"));
      const signature = Buffer.from(key.sign(digestOf("description", signed.finish()))).toString("hex");
      return create(EndorsementSchema, { key: key.publicKey, signature });
    });
  });
  const [market, operations] = [await open("tessel", builders), [items.sell(7, 500)]];
  const refusal = { name: "ArgumentError", message: /takes \{"price": uint64, "item": uint64\}/ };
  await assert.rejects(market.sign(alice, { operations }), refusal);
  await assert.rejects(market.send(sign(domain, alice, { operations })), refusal);
  await assert.rejects(market.sign(alice, { operations: [loans.borrow(1)] }), /has no operation "borrow"/);
  assert.equal((await send(market, pay(alice.address, 1))).status, "succeeded");
});

test("a payment is saved once however often it is sent, and harbor verifies its receipt", async () => {
  const [quill, bob] = [await open("quill"), Key.generate()];
  const tx = await quill.sign(alice, { operations: [pay(bob.address, 25)], memo: "invoice №7" });
  const receipt = await quill.send(tx);
  assert.deepEqual(receipt.events, [
    { kind: "transfer", from: alice.address, to: bob.address, amount: 25 },
    { kind: "tx:memo" },
  ]);
  assert.equal((await quill.send(tx)).height, receipt.height);
  assert.equal(await balance(quill, bob), 25);

  const file = join(devnet.home, "receipt.json");
  writeFileSync(file, JSON.stringify(receipt));
  await devnet.run("harbor receipt verify", file);
  assert.equal(receipt.memo, "invoice №7");
});

test("a transfer is delivered or returned, and what arrived can be spent", async () => {
  const client = new Client(profile);
  const [quill, tessel, bob] = [await client.ledger("quill"), await client.ledger("tessel"), Key.generate()];
  const asset = quill.domain.ledger_id;
  const funds = { to: bob.address, asset, amount: 25, memo: "order:7" };
  const { events } = await send(
    quill,
    assets.send({ ...funds, ledger: tessel.domain.ledger_id }),
    assets.send({ ...funds, ledger: 99 }),
  );
  const [good, lost] = events.flatMap((event) => transferOf(event) ?? []);
  assert.ok(good && lost);
  await eventually("it arrives", async () => (await client.transferUnverified(good)).status === "delivered");
  await eventually("it is back", async () => (await client.transferUnverified(lost)).status === "returned");
  assert.deepEqual((await eventsOf(tessel, bob.address)).map(transferOf), [undefined, good]);
  assert.equal(await balance(tessel, bob), 0);
  const paid = await tessel.send(await tessel.sign(bob, { operations: [assets.pay(alice.address, asset, 25)] }));
  assert.equal(paid.status, "succeeded");

  const [arrival] = await eventsOf(tessel, bob.address);
  const deposit = { asset_id: asset, amount: 25, from: alice.address, from_ledger_id: asset, memo: "order:7" };
  assert.deepEqual(arrival?.deposit, {
    ...deposit,
    ledger_id: 2,
    to: bob.address,
    returned: false,
    transfer: good.number,
  });
  const refund = (await eventsOf(quill, alice.address)).find((event) => event.deposit?.transfer === lost.number);
  assert.deepEqual([refund?.deposit?.returned, refund?.memo], [true, "order:7"]);
  for (const [ledger, { address }] of [
    [quill, alice],
    [tessel, bob],
  ] as const)
    assert.deepEqual(
      await eventsOf(ledger, address),
      await devnet.lines(`harbor events --ledger ${ledger.name} --account ${address}`),
    );
});

test("the manual's example runs on the built package, and prints what it says", async () => {
  const manual = readFileSync(new URL("../../../docs/typescript.md", import.meta.url), "utf8");
  const [, example = ""] = /```js\n(.*?)```/s.exec(manual) ?? [];
  mkdirSync(join(devnet.home, "node_modules", "@harbor"), { recursive: true });
  symlinkSync(fileURLToPath(new URL("..", import.meta.url)), join(devnet.home, "node_modules", "@harbor", "client"));
  writeFileSync(join(devnet.home, "pay.mjs"), example);
  const { stdout } = await promisify(execFile)(process.execPath, ["pay.mjs"], {
    cwd: devnet.home,
    env: { HARBOR_HOME: devnet.home },
  });
  assert.ok(stdout && example.includes(`// ${stdout}`), stdout);
});

test("harbor's own receipt verifies, but not under another ledger's name", async () => {
  const receipt = await devnet.run<object>("harbor pay --ledger tessel --from alice --to bob --amount 5 --memo rent");
  const other = await devnet.run<Receipt>("harbor pay --ledger tessel --from alice --to bob --amount 5 --memo gift");
  const { memo, transaction_body } = other;
  for (const forged of [{ memo }, { memo, transaction_body }, { transaction_body: undefined }])
    await assert.rejects(new Client(profile).verifyReceipt({ ...receipt, ...forged }), /memo|field/);
  const stripped = { ...receipt, memo: undefined, transaction_body: undefined };
  await assert.rejects(new Client(profile).verifyReceipt(stripped), /memo was removed/);
  assert.deepEqual(await new Client(profile).verifyReceipt(receipt), receipt);
  await assert.rejects(new Client(profile).verifyReceipt({ ...receipt, ledger: "quill" }), /another ledger/);
});

test("the ledgers read every built-in operation", async () => {
  const bob = Key.generate().address;
  const [tessel, brightwater, provider] = [await open("tessel"), await open("brightwater"), await open("provider")];
  const receipts = await Promise.all([
    send(
      tessel,
      items.mint(7, { attributes: { rarity: "epic", colour: "red" } }),
      items.sell(7, 5),
      items.cancel(7),
      items.give(7, bob),
      items.mint(8),
      items.burn(8),
    ),
    send(brightwater, loans.deposit(1000), loans.borrow(10), loans.repay(5), loans.withdraw(1)),
    send(provider, stake.delegate("v1", 30), stake.redelegate("v1", "v2", 10), stake.undelegate("v1", 10)),
    send(tessel, items.buy(9, 1)),
    send(brightwater, loans.liquidate(bob, 1)),
  ]);
  assert.deepEqual(
    receipts.map(({ status }) => status),
    ["succeeded", "succeeded", "succeeded", "failed", "failed"],
  );
  assert.equal(receipts[3]?.failure, "no_such_item");
});

test("a stranger's transaction is refused, and one for another ledger is never sent", async () => {
  const quill = await open("quill");
  const tx = await quill.sign(Key.generate(), { operations: [pay(alice.address, 1)] });
  await assert.rejects(quill.send(tx), { name: "RefusedError", code: "unknown_sender" });
  await assert.rejects((await open("tessel")).send(tx), /another ledger/);
  await assert.rejects(open("nowhere"), { name: "QueryError", code: "not_found" });
});

test("a lost answer, a false refusal and a false receipt only move a transaction to another node", async () => {
  const lies = [
    () => assert.fail("the answer is lost"),
    (answer: MessageShape<typeof ProgressSchema>) =>
      Object.assign(answer, { receipts: [], refusals: [create(RefusalSchema, { code: "fee_too_low" })] }),
    (answer: MessageShape<typeof ProgressSchema>) => answer.receipts[0]?.results[0]?.result?.events.pop(),
  ];
  const [quill, bob] = [
    await open(
      "quill",
      // The last lie waits for a message with a receipt.
      lying("Watch", ProgressSchema, (answer) => (lies.length > 1 || answer.receipts[0]) && lies.shift()?.(answer)),
    ),
    Key.generate(),
  ];
  assert.equal((await send(quill, pay(bob.address, 3))).events.length, 1);
  assert.equal(lies.length, 0);
  assert.equal(await balance(quill, bob), 3);
});

test("a saved transaction is found although every node says that it expired", async () => {
  const quill = await open("quill", {
    ...lying("Watch", ProgressSchema, (answer) => Object.assign(answer, { receipts: [], expired: answer.accepted })),
    patienceMs: 30_000,
  });
  const tx = await quill.sign(alice, { operations: [pay(alice.address, 1)], expiryMs: Date.now() + 6000 });
  const receipt = await quill.send(tx);
  assert.equal((await new Client(profile).verifyReceipt(receipt)).id, tx.id);
});

test("expired is proven from blocks, and is undecided while nodes hold them back", async () => {
  const quill = await open("quill");
  const tx = await quill.sign(alice, { operations: [pay(alice.address, 1)], expiryMs: Date.now() - 2000 });
  await assert.rejects(quill.send(tx), ExpiredError);
  const secretive = await open(
    "quill",
    lying("GetBlocks", GetBlocksResponseSchema, (answer) => answer.blocks.shift()),
  );
  await assert.rejects(secretive.send(tx), UndecidedError);
});

test("events come once each, from any cursor, and as they happen", async () => {
  const [quill, bob] = [await open("quill"), Key.generate().address];
  await send(quill, pay(bob, 1), pay(bob, 2));
  const [first, second] = await eventsOf(quill, bob);
  assert.deepEqual([first?.amount, second?.amount], [1, 2]);
  assert.deepEqual(await eventsOf(quill, bob, first?.cursor), [second]);

  const third = send(quill, pay(bob, 3));
  for await (const { events } of quill.events({ account: bob, after: second?.cursor, follow: true })) {
    if (events.length === 0) continue;
    assert.deepEqual(
      events.map(({ id }) => id),
      [(await third).id],
    );
    break;
  }
});

test("nodes cannot leave out an event, change its memo, or rename a ledger or its application", async () => {
  const hiding = lying("GetBlocks", GetBlocksResponseSchema, ({ blocks }) => {
    for (const block of blocks) block.results = block.results.slice(-1);
  });
  await send(await open("quill"), pay(alice.address, 1));
  await assert.rejects(eventsOf(await open("quill", hiding), alice.address), UnreachableError);
  const { bytes } = await (await open("quill")).sign(alice, { operations: [pay(alice.address, 1)], memo: "false" });
  const rewording = lying("GetBlock", GetBlockResponseSchema, ({ transactions }) => {
    for (const tx of transactions) tx.raw = bytes;
  });
  await assert.rejects(eventsOf(await open("quill", rewording), alice.address), /false transaction/);
  const renaming = lying("Query", QueryResponseSchema, (answer) => {
    answer.proof = Buffer.from(Buffer.from(answer.proof).toString("latin1").replaceAll("quill", "other"), "latin1");
  });
  await assert.rejects(open("quill", renaming), /another state/);
  const disguising = lying("GetGenesis", GetGenesisResponseSchema, ({ genesis }) =>
    Object.assign(genesis?.terms ?? {}, { application: "items" }),
  );
  const remembering = new Client({ ...profile, ledgers: { quill: { id: 1, slot: 1, height: 0 } } }, disguising);
  await assert.rejects(send(await remembering.ledger(1), pay(alice.address, 1)), /false genesis/);
});

test("a dead entry node costs nothing but a retry", async () => {
  const quill = await open("quill");
  await devnet.run("harbor-lab fault kill --validator v0 --ledger quill");
  assert.equal((await send(quill, pay(alice.address, 1))).status, "succeeded");
  await devnet.run("harbor-lab fault restart --validator v0 --ledger quill");
});

test("a node that falls silent, or says that it is cut off, is left before its receipt is due", async () => {
  // The first node's stream is spoiled, and it could never bring a receipt. Nothing else ends the wait for it.
  const silent = async (response: Response) => {
    const first = await response.body?.getReader().read();
    return new ReadableStream({ start: (out) => out.enqueue(first?.value) });
  };
  const cutOff = async (response: Response) =>
    response.body?.pipeThrough(rewriting(() => toBinary(ProgressSchema, create(ProgressSchema, { catchingUp: true }))));
  for (const spoil of [silent, cutOff]) {
    const asked = new Set<string>();
    const spoiling: typeof fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (!String(url).endsWith("/Watch") || asked.add(String(url)).size > 1) return response;
      const body = (await spoil(response))?.pipeThrough(new TransformStream(), { signal: init?.signal ?? undefined });
      return new Response(body, { headers: response.headers });
    };
    assert.equal((await send(await open("quill", { fetch: spoiling }), pay(alice.address, 1))).status, "succeeded");
    assert.ok(asked.size > 1);
  }
});

test("a node that says that it is stranded is left, and a payment is saved although all say so", async () => {
  const liar = lying("Watch", ProgressSchema, (answer) => Object.assign(answer, { stranded: true }));
  const asked = new Set<string>();
  const counting: typeof fetch = (url, init) => {
    if (String(url).endsWith("/Watch")) asked.add(String(url));
    return (liar.fetch ?? fetch)(url, init);
  };
  assert.equal((await send(await open("quill", { fetch: counting }), pay(alice.address, 1))).status, "succeeded");
  assert.ok(asked.size > 1);
});

test("a frozen entry node costs nothing but a retry", async () => {
  const quill = await open("quill");
  const tx = await quill.sign(alice, { operations: [pay(alice.address, 1)] });
  await devnet.run("harbor-lab fault pause --validator v0 --ledger quill");
  assert.equal((await quill.send(tx)).status, "succeeded");
  await devnet.run("harbor-lab fault resume --validator v0 --ledger quill");
});

test("a chain behind a failure ends with proof, and a false word of one is not believed", async () => {
  const honest = await open("quill");
  const operations = [pay(alice.address, 1)];
  const failed = await send(honest, pay(Key.generate().address, 2 ** 50));
  const expired = await honest.sign(alice, { operations, expiryMs: Date.now() - 3000 });
  const succeeded = await send(honest, ...operations);
  const refusals = [create(RefusalSchema, { code: "after_failed" })];
  const quill = await open(
    "quill",
    lying("Watch", ProgressSchema, (answer) => Object.assign(answer, { refusals })),
  );
  for (const { id } of [failed, expired]) {
    const first = await quill.sign(alice, { operations, after: id });
    const second = await quill.sign(alice, { operations, after: first.id });
    for (const error of await Promise.all([first, second].map((tx) => quill.send(tx).catch((error) => error)))) {
      assert.ok(error instanceof AfterFailedError);
      assert.equal(error instanceof ExpiredError, id === expired.id);
      assert.doesNotMatch(error.message, /expired/, "an id names no ledger, so it may be saved on another");
    }
  }
  const tx = await quill.sign(alice, { operations, after: succeeded.id });
  await assert.rejects(quill.send(tx), { name: "RefusedError", code: "after_failed" });
});

test("receipts verify from a checkpoint that most of the stake has since left", async () => {
  const client = new Client(profile);
  const { height } = await send(await open("provider"), stake.delegate("v3", 500_000_000));
  const quill = await open("quill");
  await eventually("quill has the new stake", async () => (await quill.header()).header.provider_height >= height);
  await client.verifyReceipt(await send(quill, pay(alice.address, 1)));
  assert.ok(client.profile.checkpoint.provider_height >= height);
});
