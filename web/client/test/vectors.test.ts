import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Reader } from "../src/chain/codec.js";
import { commitDigest, encodeHeader, hashHeader } from "../src/chain/header.js";
import { verifySignature } from "../src/chain/key.js";
import { decodeResult, encodeResult, type Result, ResultTree } from "../src/chain/result.js";
import { ValidatorSet } from "../src/chain/set.js";
import { provenValue } from "../src/chain/state.js";
import { parsePeriod } from "../src/chain/time.js";
import {
  CheckpointTooOldError,
  Client,
  Key,
  type Profile,
  parseAddress,
  parseTransaction,
  pay,
  sign,
  Writer,
} from "../src/index.js";

const vectors = JSON.parse(readFileSync(new URL("../../../chain/testdata/vectors.json", import.meta.url), "utf8"));
const { network } = vectors;
const domain = { network, ledger_id: 1 };
const key = new Key(vectors.key.seed);
const payment = pay(vectors.receipt.events[0].to, 25);
const { height, time } = vectors.receipt.header;
const receipt = {
  ...vectors.receipt,
  ledger: "quill",
  height,
  time,
  status: "succeeded",
  signers: vectors.set.members,
};
const profile: Profile = {
  network,
  checkpoint: { network, provider_height: 0, time: "2020-01-01T00:00:00.000Z", validators: vectors.set.members },
  trust_for: "0s",
  providers: [],
  ledgers: { quill: { id: 1, slot: 1, height: 0 }, tessel: { id: 2, slot: 2, height: 0 } },
};

test("a key has the published public key and address, and its JSON holds no secret", () => {
  assert.deepEqual(JSON.parse(JSON.stringify(key)), { publicKey: vectors.key.public, address: vectors.key.address });
});

test("the manual's proof of state shows one entry, the absence of another, and nothing of what it prunes", () => {
  const manual = readFileSync(new URL("../../../docs/storage.md", import.meta.url), "utf8");
  const proof = hexToBytes(/^ {4}01 0007\n(?: .*\n)+/m.exec(manual)?.[0].replace(/\s/g, "") ?? "");
  const root = [...manual.matchAll(/^\| .*`a` = .* \| `([0-9a-f]{64})` \|$/gm)].at(-1)?.[1] ?? "";
  const valueAt = (name: string) => provenValue(root, proof, utf8ToBytes(name));
  assert.deepEqual([valueAt("a"), valueAt("c")], [utf8ToBytes("1"), undefined]);
  for (const name of ["ab", "b"]) assert.throws(() => valueAt(name), /leaves out/);
});

test("signing gives the published bytes and ids", () => {
  for (const { body, bytes, id } of vectors.transactions) {
    const { after, memo, max_fee: maxFee, guard } = body;
    const tx = sign(domain, key, {
      operations: [payment],
      after,
      memo,
      maxFee,
      expiryMs: Date.parse(guard.expiry),
      salt: guard.salt,
    });
    assert.equal(bytesToHex(tx.bytes), bytes);
    assert.equal(tx.id, id);
    assert.deepEqual({ ...parseTransaction(network, hexToBytes(bytes)), unchecked: ["pay"] }, tx);
  }
});

test("sets, headers and votes have the published bytes and hashes", () => {
  const set = new ValidatorSet(vectors.set.members.toReversed());
  assert.equal(bytesToHex(set.encode()), vectors.set.bytes);
  assert.equal(set.hash, vectors.set.hash);
  assert.equal(bytesToHex(encodeHeader(receipt.header)), vectors.header.bytes);
  assert.equal(hashHeader(receipt.header), vectors.header.hash);
  assert.equal(bytesToHex(commitDigest(domain, receipt.certificate)), vectors.header.commit_digest);
});

test("results have the published bytes, root and proof", () => {
  const results: Result[] = vectors.results.list.map((result: Result) => ({ ...result, events: result.events ?? [] }));
  const encoded = results.map(encodeResult);
  assert.equal(encoded.map(bytesToHex)[0], vectors.results.first_bytes);
  assert.deepEqual(encoded.map(decodeResult), results);
  assert.equal(new ResultTree(encoded).root, vectors.results.root);
  assert.deepEqual(new ResultTree(encoded).prove(0), receipt.proof);
});

test("the published receipt verifies without a node, and moves the checkpoint", async () => {
  const client = new Client(profile);
  assert.deepEqual(await client.verifyReceipt(receipt), receipt);
  assert.equal(client.profile.checkpoint.provider_height, 290);
});

/** Yields a value with one part changed, removed or added, in every such way. */
function* alterations(value: unknown): Generator<unknown> {
  if (typeof value === "number") yield* [value + 1, value + 0.5, String(value)];
  if (typeof value === "string") {
    yield* [`${value} `, value.slice(0, -1) + (value.endsWith("0") ? "1" : "0"), value.toUpperCase()].filter(
      (text) => text !== value,
    );
  }
  if (Array.isArray(value)) {
    yield* [value.slice(1), [...value, value[0]]];
    for (const [index, item] of value.entries())
      for (const changed of alterations(item)) yield value.with(index, changed);
  } else if (value && typeof value === "object") {
    yield { ...value, note: "paid in full" };
    for (const [field, inner] of Object.entries(value))
      for (const changed of [undefined, ...alterations(inner)]) yield { ...value, [field]: changed };
  }
}

test("a receipt is refused with any one part changed, removed or added", async () => {
  const altered = [
    ...alterations(receipt),
    { ...receipt, ledger: "tessel" },
    { ...receipt, status: "failed" },
    null,
    "receipt",
  ];
  assert.ok(altered.length > 200);
  for (const each of altered)
    await assert.rejects(new Client(profile).verifyReceipt(each), `it took ${JSON.stringify(each)}`);
});

test("a receipt is refused with good signatures that are no quorum", async () => {
  const certificate = { ...receipt.certificate, signers: "03", signatures: receipt.certificate.signatures.slice(0, 2) };
  await assert.rejects(new Client(profile).verifyReceipt({ ...receipt, certificate }), /no quorum/);
});

test("a checkpoint past its trust is refused", async () => {
  await assert.rejects(new Client({ ...profile, trust_for: "14d" }).verifyReceipt(receipt), CheckpointTooOldError);
});

test("signatures follow ZIP-215, which takes a point that is not in its canonical form", () => {
  const identityPlusPrime = `ee${"ff".repeat(30)}7f`;
  assert.ok(verifySignature(identityPlusPrime, new Uint8Array(32), identityPlusPrime + "00".repeat(32)));
});

test("each number has one encoding", () => {
  for (const value of [0, 127, 128, 2 ** 32, Number.MAX_SAFE_INTEGER])
    assert.equal(new Reader(new Writer().uint(value).finish()).uint(), value);
  for (const bytes of ["", "80", "8000", "8080808080808010", "ffffffffffffffffff01"])
    assert.throws(() => new Reader(hexToBytes(bytes)).uint());
});

test("bad input is refused before anything is signed", () => {
  for (const amount of [-1, 0.5, 2 ** 53, Number.NaN]) assert.throws(() => pay(key.address, amount), /whole number/);
  assert.throws(() => parseAddress(`${key.address.slice(0, -1)}p`), /mistyped/);
  assert.throws(() => parseAddress("7f".repeat(32)), /^(?!.*7f7f).*not an address/);
  assert.throws(() => sign(domain, key, { operations: [] }), /1 to 16 operations/);
  assert.throws(() => sign(domain, key, { operations: [payment], memo: "№".repeat(86) }), /256 bytes/);
  assert.throws(() => sign(domain, key, { operations: [payment], memo: "\ud800" }), /well-formed/);
});

test("periods read as harbor writes them", () => {
  assert.deepEqual(
    ["0s", "500ms", "1m30s", "1h0m1.5s", "14d"].map(parsePeriod),
    [0, 500, 90_000, 3_601_500, 1_209_600_000],
  );
  for (const text of ["", "5", "5s later"]) assert.throws(() => parsePeriod(text));
});
