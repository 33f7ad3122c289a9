import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { GetHeaderRequestSchema, GetHeaderResponseSchema, GetValidatorsResponseSchema } from "../src/api.js";
import { type Certificate, commitDigest, type Header, hashHeader, type SignedHeader } from "../src/chain/header.js";
import { Key } from "../src/chain/key.js";
import { ValidatorSet } from "../src/chain/set.js";
import { Client } from "../src/client.js";
import { advance, type Checkpoint, OldSetError, verifyLiable } from "../src/light.js";
import { Nodes } from "../src/nodes.js";
import { Trust } from "../src/trust.js";
import { answer, collectGarbage, silence } from "./stubs.js";

const zeros = "00".repeat(32);
const network = "ab".repeat(32);
const time = "2027-01-15T08:00:00.000Z";
const keys = Array.from({ length: 12 }, () => Key.generate());

/** Three validators, from the key at `first` on. Their names are always the same. */
function setOf(first: number): ValidatorSet {
  const members = keys.slice(first, first + 3);
  return new ValidatorSet(
    members.map((key, i) => ({ name: `v${i}`, power: 10, key: key.publicKey, operator: key.address, address: "" })),
  );
}

function certify(first: number, fields: Partial<Header>): SignedHeader {
  const signers = setOf(first);
  const header: Header = {
    version: 1,
    network,
    ledger_id: 1,
    height: 7,
    time,
    parent: zeros,
    leader: "v0",
    body: zeros,
    tx_count: 0,
    results: zeros,
    state: zeros,
    signers: signers.hash,
    provider_height: 0,
    next_signers: signers.hash,
    next_provider_height: 0,
    matured_through: 0,
    log: { length: 0, hash: zeros },
    ...fields,
  };
  const certificate: Certificate = {
    kind: "commit",
    height: header.height,
    round: 0,
    block: hashHeader(header),
    signers: "07",
    signatures: [],
  };
  certificate.signatures = keys
    .slice(first, first + 3)
    .map((key) => bytesToHex(key.sign(commitDigest(header, certificate))));
  return { header, certificate, signers };
}

// The provider replaces its whole set in blocks 5 and 10.
const firstAfter = (height: number) => 3 * Math.floor(height / 5);
const provider: SignedHeader[] = [];
for (let height = 1; height < 15; height++) {
  const parent = provider.at(-1)?.certificate.block ?? zeros;
  provider.push(
    certify(firstAfter(height - 1), {
      ledger_id: 0,
      height,
      parent,
      provider_height: height - 1,
      next_signers: setOf(firstAfter(height)).hash,
    }),
  );
}
const fetchHeader = async (height: number) => provider[height - 1] ?? assert.fail(`there is no header ${height}`);
const noProvider = () => Promise.reject(new Error("the provider was needed"));
const checkpointAt = (height: number): Checkpoint => ({
  network,
  provider_height: height,
  time,
  validators: setOf(firstAfter(height)).members,
});

test("signers with over a third of the trusted set are believed alone, and exactly a third are not", async () => {
  assert.equal((await advance(checkpointAt(0), 1, certify(1, { provider_height: 3 }), noProvider)).provider_height, 3);
  await assert.rejects(
    advance(checkpointAt(0), 1, certify(2, { provider_height: 3 }), noProvider),
    /provider was needed/,
  );
});

test("a set that was replaced is followed forward through the provider, and back only to the horizon", async () => {
  assert.deepEqual(
    await advance(checkpointAt(0), 1, certify(6, { provider_height: 12 }), fetchHeader),
    checkpointAt(12),
  );
  const old = certify(0, { provider_height: 2 });
  await assert.rejects(advance(checkpointAt(12), 1, old, fetchHeader), OldSetError);
  await verifyLiable(checkpointAt(12), old, 2, fetchHeader);
  await assert.rejects(verifyLiable(checkpointAt(12), old, 3, fetchHeader), /no longer liable/);
  const misdated = certify(0, { provider_height: 7 });
  await assert.rejects(verifyLiable(checkpointAt(12), misdated, 3, fetchHeader), /not the provider's set/);
});

test("a hand-over does not make its old set look young", async () => {
  const later = "2027-02-15T08:00:00.000Z";
  const dated = async (fields: Partial<Header>) =>
    (await advance(checkpointAt(0), 1, certify(0, { provider_height: 2, time: later, ...fields }), noProvider)).time;
  assert.equal(await dated({ next_provider_height: 12, next_signers: setOf(6).hash }), time);
  assert.equal(await dated({ next_provider_height: 3 }), later);
  assert.equal(await dated({ tx_count: 1 }), later);
});

test("strangers with trusted names are refused, even with a provider that they forged", async () => {
  const forged = certify(9, { provider_height: 12 });
  const forgeHeader = async (height: number) => certify(9, { ledger_id: 0, height, provider_height: height - 1 });
  await assert.rejects(advance(checkpointAt(0), 1, forged, fetchHeader), /not the provider's set/);
  await assert.rejects(advance(checkpointAt(0), 1, forged, forgeHeader), /does not belong/);
});

test("a header of one ledger proves nothing on another", async () => {
  await assert.rejects(advance(checkpointAt(0), 2, certify(0, {}), noProvider), /another ledger/);
});

/** Is what a node of the provider answers, whose newest header is `newest`. */
function answerOf(newest: SignedHeader, url: string, request: Uint8Array, older = provider): Response {
  // A request for validators has its height in the same place.
  const {
    header: h,
    certificate: c,
    signers,
  } = older[Number(fromBinary(GetHeaderRequestSchema, request).height) - 1] ?? newest;
  if (url.endsWith("/GetValidators")) {
    const validators = signers.members.map((member) => ({ ...member, power: BigInt(member.power) }));
    return answer(toBinary(GetValidatorsResponseSchema, create(GetValidatorsResponseSchema, { validators })));
  }
  const header = {
    ...h,
    height: BigInt(h.height),
    timeMs: BigInt(Date.parse(h.time)),
    providerHeight: BigInt(h.provider_height),
    nextSigners: h.next_signers,
    maturedThrough: BigInt(h.matured_through),
    log: { hash: h.log.hash },
  };
  const certificate = {
    height: header.height,
    block: c.block,
    signers: hexToBytes(c.signers),
    signatures: hexToBytes(c.signatures.join("")),
  };
  return answer(toBinary(GetHeaderResponseSchema, create(GetHeaderResponseSchema, { block: { header, certificate } })));
}

test("one honest node shows that a set has just been paid", async () => {
  const headAt = (height: number, ageMs: number, matured_through: number) => {
    const time = new Date(Date.now() - ageMs).toISOString();
    return certify(firstAfter(14), { ledger_id: 0, height, provider_height: height - 1, time, matured_through });
  };
  const [before, now] = [headAt(15, 20_000, 0), headAt(35, 0, 9)];
  const verifyAmong = (heads: SignedHeader[]) => {
    const serving: typeof fetch = async (url, init) =>
      answerOf(heads[Number(new URL(String(url)).port) - 1] ?? assert.fail(), String(url), init?.body as Uint8Array);
    const nodes = new Nodes(
      "provider",
      heads.map((_, index) => `http://node.invalid:${index + 1}`),
      { fetch: serving },
    );
    const byFounders = certify(0, { provider_height: 2 });
    return new Trust(checkpointAt(12), 0, nodes).verify(1, byFounders, () => Promise.reject(new Error("no link")));
  };
  const liars = Array.from({ length: 10 }, () => before);
  // A provider that has just stopped looks the same.
  await verifyAmong(liars);
  await assert.rejects(verifyAmong([...liars, now]), /no longer liable/);
  // To a slow clock all are from the future.
  const early = Array.from({ length: 10 }, () => headAt(15, -280_000, 0));
  await assert.rejects(verifyAmong([...early, headAt(35, -300_000, 9)]), /no longer liable/);
});

test("a frozen provider is waited for only briefly, also in a program whose garbage is collected", async (t) => {
  collectGarbage(t);
  let calls = 0;
  const frozen: typeof fetch = (_, init) => {
    calls++;
    return silence(init);
  };
  const trust = new Trust(checkpointAt(12), 0, new Nodes("provider", ["http://node.invalid"], { fetch: frozen }));
  const byFounders = certify(0, { provider_height: 2 });
  await trust.verify(1, byFounders, async <T>() => byFounders.certificate.block as T);
  assert.equal(calls, 1);
});

test("a node of the provider that sends headers of a made-up set loses its turn", async () => {
  const forged = provider.map(({ header }) => certify(9, { ...header, signers: setOf(9).hash }));
  const serving: typeof fetch = async (url, init) => {
    const older = String(url).includes("liar") ? forged : provider;
    return answerOf(older.at(-1) ?? assert.fail(), String(url), init?.body as Uint8Array, older);
  };
  const trustAt = (height: number) =>
    new Trust(
      checkpointAt(height),
      0,
      new Nodes("provider", ["http://liar.invalid", "http://true.invalid"], { fetch: serving }),
    );
  const trust = trustAt(0);
  await trust.verify(1, certify(6, { provider_height: 12 }), noProvider);
  assert.deepEqual(trust.checkpoint, checkpointAt(12));
  await assert.rejects(trustAt(0).verify(1, certify(9, { provider_height: 12 }), noProvider), /not the provider's set/);
});

test("a stored profile keeps the currencies that harbor has learned", () => {
  const ledgers = { quill: { id: 4, slot: 1, height: 7, time, currency: 1 } };
  const { profile } = new Client({ network, checkpoint: checkpointAt(0), trust_for: "0s", providers: [], ledgers });
  assert.deepEqual(profile.ledgers?.quill, ledgers.quill);
});
