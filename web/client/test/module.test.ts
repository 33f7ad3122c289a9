// The sandbox's sampler, which makes every call that a query can, as a module on a devnet.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { QueryRequestSchema, type QueryResponse, QueryResponseSchema } from "../src/gen/harbor/v1/ledger_pb.js";
import { Client, Key, type Ledger, QueryError } from "../src/index.js";
import { Guest } from "../src/module/guest.js";
import { Devnet } from "./devnet.js";
import { answer } from "./stubs.js";

const devnet = new Devnet();
let game: Ledger;
let quill: Ledger;
let bob: string;

/** While these are set, every node answers another query than the one asked, or changes its answer. */
let swap: { name: string; requestJson: string } | undefined;
let lie: ((response: QueryResponse) => void) | undefined;

const lyingFetch: typeof fetch = async (url, init) => {
  if (!String(url).endsWith("/Query")) return fetch(url, init);
  const asked = fromBinary(QueryRequestSchema, init?.body as Uint8Array);
  if (asked.name !== "survey" || !lie) return fetch(url, init);
  const change = lie;
  const honest = await fetch(url, { ...init, body: toBinary(QueryRequestSchema, { ...asked, ...swap }) });
  if (!honest.ok) return honest;
  const response = fromBinary(QueryResponseSchema, new Uint8Array(await honest.arrayBuffer()));
  change(response);
  return answer(toBinary(QueryResponseSchema, response));
};

before(async () => {
  const source = fileURLToPath(new URL("../../../internal/sandbox/testdata/sampler/program", import.meta.url));
  const module = join(devnet.home, "sampler.wasm");
  await devnet.run("harbor devnet up --detach --accounts 0 --consumers 1 --validators 1");
  await devnet.run("harbor app build -o", module, source);
  const funds = "--fund alice=9000 --fund bob=700 --fund carol=1";
  await devnet.run(`harbor consumer launch game --from alice ${funds} --block-gap 100ms --wait 5m --module`, module);
  const client = new Client(JSON.parse(devnet.read("profile.json")), { fetch: lyingFetch, patienceMs: 30_000 });
  [game, quill] = [await client.ledger("game"), await client.ledger("quill")];
  bob = new Key(devnet.read("keys", "bob.key")).address;

  // The sampler refuses some movements of funds, so of several, one will do.
  for (const line of [
    "harbor sponsor add --ledger game --from alice --to bob --amount",
    "harbor transfer send --ledger quill --to-ledger game --from alice --to bob --wait --amount",
  ]) {
    await Promise.any(["3", "5", "7"].map((amount) => devnet.run(line, amount)));
  }
  await devnet.run(
    "harbor tx call --ledger game --from alice do",
    `{"Name": "note", "To": "${bob}", "Asset": 0, "Amount": 2}`,
  );
});

after(() => devnet.remove());

test("a module's query gives the node's answer, from the proof alone", async () => {
  for (const from of [bob, ...Array.from({ length: 20 }, () => Key.generate().address)]) {
    assert.match(await game.query("survey", from), /^9701 .*\n(.*\n)*2 (long){200}\n/);
  }
  assert.match(await (await game.application()).query("survey", bob), /^9701 700 true [1-9]/);
});

test("the clock, randomness and maps of a module are those that a node gives it, and no query leaves a trace", async () => {
  for (const Name of ["clock", "random", "map", "goroutines", "global", "global"]) {
    assert.equal(await game.query("slip", { Name }), await game.queryUnverified("slip", { Name }));
  }
});

test("signatures are judged as a node judges them", async () => {
  const message = Uint8Array.of(1, 2, 3);
  const [edwards, passkey] = [ed25519.keygen(), p256.keygen()];
  const byPasskey = p256.sign(message, passkey.secretKey);
  const { r, s } = p256.Signature.fromBytes(byPasskey);
  const point = p256.getPublicKey(passkey.secretKey, false);
  const cases: [string, Uint8Array, Uint8Array][] = [
    ["true false", edwards.publicKey, ed25519.sign(message, edwards.secretKey)],
    ["false true", point, byPasskey],
    ["false true", point, new p256.Signature(r, p256.Point.Fn.neg(s)).toBytes()],
    ["false false", passkey.publicKey, byPasskey],
    ["false false", edwards.publicKey, byPasskey],
  ];
  for (const [verdicts, ...parts] of cases) {
    const [Key, Signature, Message] = [...parts, message].map((bytes) => Buffer.from(bytes).toString("base64"));
    assert.ok((await game.query<string>("verify", { Key, Message, Signature })).startsWith(verdicts), verdicts);
  }
});

test("a failure is proven too", async () => {
  await assert.rejects(
    game.query("item", { item: 7 }),
    (error) => error instanceof QueryError && error.code === "no_such_item",
  );
});

test("no lie is believed", async () => {
  const forged = (response: QueryResponse) => {
    response.answerJson = '"forged"';
  };
  const lies: [typeof swap, (response: QueryResponse) => void][] = [
    [undefined, forged],
    [undefined, (response) => Object.assign(response, { failure: "not_found", answerJson: "" })],
    [{ name: "supply", requestJson: "{}" }, forged],
  ];
  for (const [other, change] of lies) {
    let told = 0;
    swap = other;
    lie = (response) => {
      change(response);
      if (++told === 2) lie = undefined;
    };
    assert.match(await game.query("survey", bob), /^9701 700/);
    assert.equal(told, 2);
  }
});

test("a node that is busy with other downloads is asked for the module again", async () => {
  let refusals = 2;
  const busy: typeof fetch = async (url, init) =>
    String(url).endsWith("/GetModule") && refusals-- > 0
      ? Response.json({ code: "resource_exhausted" }, { status: 429 })
      : fetch(url, init);
  const client = new Client(JSON.parse(devnet.read("profile.json")), { fetch: busy, patienceMs: 30_000 });
  await assert.doesNotReject((await client.ledger("game")).query("survey", bob));
  assert.ok(refusals < 0);
});

test("a native application's query is not passed off as verified", async () => {
  await assert.rejects(quill.query("supply"), /use queryUnverified/);
});

test("a module that loops is stopped", async () => {
  const guest = await Guest.start(readFileSync(join(devnet.home, "sampler.wasm")));
  const moment = { network: "00".repeat(32), ledger: 1, height: 1, timeMs: 1, rules: 5 };
  assert.throws(() => guest.query("slip", '{"Name": "loop"}', moment, () => undefined), /ran for too long/);
});
