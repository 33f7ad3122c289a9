import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import {
  connect,
  GetBlocksRequestSchema,
  GetBlocksResponseSchema,
  GetHeaderRequestSchema,
  GetHeaderResponseSchema,
  GetStandingRequestSchema,
  GetStandingResponseSchema,
  GetStatusResponseSchema,
  GetValidatorsResponseSchema,
} from "../src/api.js";
import { type Certificate, commitDigest, type Header, hashHeader, type SignedHeader } from "../src/chain/header.js";
import { Key } from "../src/chain/key.js";
import { ResultTree } from "../src/chain/result.js";
import { ValidatorSet } from "../src/chain/set.js";
import { Client } from "../src/client.js";
import { advance, type Checkpoint, OldSetError, verifySet } from "../src/light/checkpoint.js";
import { type Attempt, Nodes } from "../src/nodes/nodes.js";
import { Provider } from "../src/standing/provider.js";
import { History } from "../src/verify/history.js";
import { Trust } from "../src/verify/trust.js";
import { answer } from "./stubs.js";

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
const consumer = { domain: { network, ledger_id: 1 } };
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

test("a set that was replaced is followed forward through the provider, and never back", async () => {
  assert.deepEqual(
    await advance(checkpointAt(0), 1, certify(6, { provider_height: 12 }), fetchHeader),
    checkpointAt(12),
  );
  const old = certify(0, { provider_height: 2 });
  await assert.rejects(advance(checkpointAt(12), 1, old, fetchHeader), OldSetError);
  await verifySet(checkpointAt(12), old.signers, 2, fetchHeader);
  await assert.rejects(verifySet(checkpointAt(12), old.signers, 7, fetchHeader), /not the provider's set/);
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

test("only a proof of the provider's standing shows that a replaced set has not been paid", async () => {
  const headAt = (height: number, matured_through: number, state = zeros) =>
    certify(firstAfter(14), {
      ledger_id: 0,
      height,
      provider_height: height - 1,
      time: new Date().toISOString(),
      matured_through,
      state,
    });
  // With an empty trail, a block commits to a nonce by having it as its state.
  type Head = (nonce?: string) => SignedHeader;
  const unpaid: Head = (nonce) => headAt(15, 2, nonce);
  const paid: Head = (nonce) => headAt(35, 3, nonce);
  const replaying: Head = () => unpaid();
  const verifyAmong = (heads: Head[]) => {
    const serving: typeof fetch = async (address, init) => {
      const [url, request] = [String(address), init?.body as Uint8Array];
      const head = heads[Number(new URL(url).port) - 1] ?? assert.fail();
      if (url.endsWith("/GetStatus"))
        return answer(toBinary(GetStatusResponseSchema, create(GetStatusResponseSchema, { network })));
      if (!url.endsWith("/GetStanding")) return answerOf(head(), url, request);
      const shown = answerOf(head(fromBinary(GetStandingRequestSchema, request).nonce), url, new Uint8Array());
      const { block } = fromBinary(GetHeaderResponseSchema, new Uint8Array(await shown.arrayBuffer()));
      return answer(toBinary(GetStandingResponseSchema, create(GetStandingResponseSchema, { block })));
    };
    const urls = heads.map((_, index) => `http://node.invalid:${index + 1}`);
    const isHopeless = heads.every((head) => head === replaying);
    const nodes = new Nodes("provider", urls, { fetch: serving, patienceMs: isHopeless ? 500 : undefined });
    const trust = new Trust(checkpointAt(12), 0, nodes);
    const guarantor = new Provider({
      id: 0,
      name: "provider",
      nodes,
      history: new History({ network, ledger_id: 0 }, trust),
    });
    guarantor.tipOf = async () => undefined;
    const byFounders = certify(0, { provider_height: 2 });
    return trust.verify({ ...consumer, guarantor }, byFounders, () => Promise.reject(new Error("no link")));
  };
  const liars = Array.from({ length: 10 }, () => replaying);
  await verifyAmong([...liars, unpaid]);
  await assert.rejects(verifyAmong([...liars, paid]), /no longer liable/);
  await assert.rejects(verifyAmong(liars), /not shown to be liable/);
});

test("a header that its ledger links to a newer one needs no provider", async () => {
  const trust = new Trust(checkpointAt(12), 0, new Nodes("provider", [], {}));
  const guarantor = { isLiable: noProvider, tipOf: noProvider, renewCheckpoint: noProvider };
  const byFounders = certify(0, { provider_height: 2 });
  await trust.verify({ ...consumer, guarantor }, byFounders, async <T>() => byFounders.certificate.block as T);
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
  await trust.verify(consumer, certify(6, { provider_height: 12 }), noProvider);
  assert.deepEqual(trust.checkpoint, checkpointAt(12));
  await assert.rejects(
    trustAt(0).verify(consumer, certify(9, { provider_height: 12 }), noProvider),
    /not the provider's set/,
  );
});

test("a stored profile keeps the currencies that harbor has learned", () => {
  const ledgers = { quill: { id: 4, slot: 1, height: 7, time, currency: 1, application: "payments" } };
  const { profile } = new Client({ network, checkpoint: checkpointAt(0), trust_for: "0s", providers: [], ledgers });
  assert.deepEqual(profile.ledgers?.quill, ledgers.quill);
});

test("a page of blocks grows to 128 and costs one certificate, whose header proves the rest", async (t) => {
  const results = [Uint8Array.of(7)];
  const messageOf = async (signed: SignedHeader) => {
    const encoded = await answerOf(signed, "", new Uint8Array()).arrayBuffer();
    const { block } = fromBinary(GetHeaderResponseSchema, new Uint8Array(encoded));
    return { block, results };
  };
  const fields = { ledger_id: 0, results: new ResultTree(results).root };
  const chain: Awaited<ReturnType<typeof messageOf>>[] = [];
  for (let height = 1, parent = zeros; height <= 128; height++) {
    const signed = certify(0, { ...fields, height, parent });
    chain.push(await messageOf(signed));
    parent = signed.certificate.block;
  }
  const service = connect("http://node.invalid", async (_, init) => {
    const blocks = chain.slice(0, fromBinary(GetBlocksRequestSchema, init?.body as Uint8Array).count);
    return answer(toBinary(GetBlocksResponseSchema, create(GetBlocksResponseSchema, { blocks })));
  });
  const history = new History({ network, ledger_id: 0 }, new Trust(checkpointAt(0), 0, new Nodes("provider", [], {})));
  const checks = t.mock.method(history.trust, "verify").mock;
  const read = async () => (await history.blocks({ service, options: {} } as Attempt, 1, {})).length;
  // No page counts as slow.
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => 0);
  assert.deepEqual([await read(), await read(), await read(), await read()], [16, 32, 64, 128]);
  assert.equal(checks.callCount(), 4);

  chain[0] = await messageOf(certify(0, { ...fields, height: 1, leader: "v1" }));
  await assert.rejects(read(), /false header 1$/);
});
