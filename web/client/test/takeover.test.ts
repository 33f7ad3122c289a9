// A ledger retires, and another takes over its funds and its name.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { connect, GetHeaderRequestSchema, type QueryResponse, QueryResponseSchema, shiftPort } from "../src/api.js";
import { Writer } from "../src/chain/codec.js";
import { type Entry, provenEntries } from "../src/chain/state.js";
import {
  Client,
  type EventOptions,
  Key,
  type Ledger,
  type PlacedEvent,
  type Profile,
  type Receipt,
  type Transfer,
  transferOf,
  UnreachableError,
} from "../src/index.js";
import { Provider } from "../src/standing/provider.js";
import { Devnet, eventually } from "./devnet.js";
import { placeOf } from "./places.js";
import { answer, silence } from "./stubs.js";

const devnet = new Devnet();
const account = Key.generate().address;
const deposit = (amount: number) =>
  devnet.run<Receipt>(`harbor pay --ledger tessel --from alice --to ${account} --amount ${amount} --memo m${amount}`);
let profile: Profile;
let followed: PlacedEvent[];
let readDuringLaunch: unknown;
/** How much later than the retirement a reader of the retired ledger had its checkpoint. */
let renewedMs: number;
/** A true proof of the retired ledger's lineage, from when it had no successor. */
let beforeTakeover: QueryResponse;
let firstPayment: Receipt;
let early: Transfer;
let late: Transfer;

async function sendAbroad(): Promise<Transfer> {
  const { events } = await devnet.run<Receipt>(
    "harbor transfer send --ledger tessel --to-ledger quill --from alice --to bob --amount 5 --wait",
  );
  return events.flatMap((event) => transferOf(event) ?? [])[0] ?? assert.fail("it sent nothing");
}

async function read(ledger: Ledger, options: EventOptions = {}): Promise<PlacedEvent[]> {
  const events: PlacedEvent[] = [];
  for await (const page of ledger.events({ account, ...options })) {
    events.push(...page.events);
    if (options.follow && events.length === 2) break;
  }
  return events;
}

/** Returns a fetch through which some nodes of the provider give a false lineage. */
function misleading(liars: readonly string[], lie: object): typeof fetch {
  return async (url, init) => {
    const response = await fetch(url, init);
    if (!String(url).endsWith("/Query") || !liars.includes(new URL(String(url)).origin) || !response.ok)
      return response;
    const answer = fromBinary(QueryResponseSchema, new Uint8Array(await response.arrayBuffer()));
    if (answer.answerJson.includes('"namesakes"'))
      answer.answerJson = JSON.stringify({ ...JSON.parse(answer.answerJson), ...lie });
    return new Response(toBinary(QueryResponseSchema, answer), { headers: { "Content-Type": "application/proto" } });
  };
}

const misled = (liars: readonly string[], lie: object) => new Client(profile, { fetch: misleading(liars, lie) });

before(async () => {
  const periods = "--set trust_period=10s --set maturity_period=10s --set unbonding_period=20s";
  await devnet.run(`harbor devnet up --detach --accounts 0 --consumers 2 ${periods}`);
  firstPayment = await deposit(1);
  early = await sendAbroad();
  profile = JSON.parse(devnet.read("profile.json"));
  const following = read(await new Client(profile, { patienceMs: 60_000 }).ledger("tessel"), {
    follow: true,
    signal: AbortSignal.timeout(180_000),
  });
  const takeOver = async () => {
    await devnet.retire("tessel");
    const [retiredAt, reader] = [Date.now(), new Client(profile)];
    beforeTakeover = await connect(profile.providers[0] ?? "").query({
      name: "lineage",
      requestJson: '{"id":2}',
      prove: true,
    });
    await devnet.proposeSuccessor("tessel");
    await eventually("the last block is not recent", async () => {
      return Date.now() - Date.parse((await (await new Client(profile).ledger(2)).header()).header.time) > 5000;
    });
    await read(await reader.ledger(2));
    renewedMs = Date.parse(reader.profile.checkpoint.time) - retiredAt;
    const retired = await misled(profile.providers.slice(0, 1), { successor: { id: 3 } }).ledger(2);
    readDuringLaunch = await read(retired).catch((error) => error);
    await devnet.approveSuccessor("tessel");
    await deposit(2);
    late = await sendAbroad();
  };
  [followed] = await Promise.all([following, takeOver()]);
});
after(() => devnet.remove());

test("a follower goes on with the successor, whose deposits are in the same currency", async () => {
  assert.deepEqual(
    followed.map(({ ledger_id, memo, deposit }) => [ledger_id, deposit?.asset_id, deposit?.amount, memo]),
    [
      [2, 2, 1, "m1"],
      [3, 2, 2, "m2"],
    ],
  );
  const lines = await devnet.lines<{ kind: string }>(`harbor events --ledger 2 --after 0:0 --account ${account}`);
  const events = lines.filter(({ kind }) => kind !== "reader:progress");
  assert.deepEqual(followed, events);
});

test("a name means the successor, also to an old profile, and a cursor keeps its own ledger", async () => {
  const client = new Client(profile);
  const [tessel, retired] = [await client.ledger("tessel"), await client.ledger(2)];
  assert.deepEqual([tessel.domain.ledger_id, retired.domain.ledger_id, retired.name], [3, 2, "tessel"]);
  assert.deepEqual(await read(tessel, { after: "0:0@2" }), followed);
  assert.deepEqual(await read(tessel, { after: followed[0]?.cursor }), followed.slice(1));
  await assert.rejects(read(tessel, { after: "5:0" }), /has no ledger's id/);
  await assert.rejects(read(tessel, { after: "5:0@1" }), /another currency/);
  await assert.rejects(read(tessel, { after: "9999:0@2" }), /what followed was undone/);
});

test("a receipt verifies offline after its ledger's name has passed on, from either client's profile", async () => {
  const online = new Client(profile);
  await online.ledger("tessel");
  for (const stored of [online.profile, JSON.parse(devnet.read("profile.json"))]) {
    assert.equal(stored.ledgers.tessel.id, 3);
    const vault = new Client(stored, { fetch: () => Promise.reject(new TypeError("fetch failed")), patienceMs: 500 });
    assert.deepEqual(await vault.verifyReceipt(firstPayment, { offline: true }), firstPayment);
  }
});

test("the receipt of a payment past the handover is refused", async (t) => {
  assert.deepEqual(await new Client(profile).verifyReceipt(firstPayment), firstPayment);
  const early = { state: "retired", successor: 3, end: { height: firstPayment.height - 1 } };
  t.mock.method(Provider.prototype, "record", async () => early);
  await assert.rejects(new Client(profile).verifyReceipt(firstPayment), { name: "UndoneError", successor: 3 });
  t.mock.restoreAll();
  await assert.rejects(deserted(() => true, 500).verifyReceipt(firstPayment), { name: "UndecidedError" });
});

test("nodes cannot name a false successor", async () => {
  const retired = await misled(profile.providers, { successor: { id: 1 } }).ledger(2);
  assert.deepEqual(await read(retired), followed);
});

test("nodes cannot keep quiet about a successor or a namesake", async () => {
  const hidden = { successor: undefined, namesakes: [] };
  const quiet = () => misled(profile.providers, hidden);
  assert.deepEqual(await read(await quiet().ledger(2)), followed);
  // This profile gives the name to ledger 2, so only a proven namesake can lead to ledger 3.
  const remembering = quiet();
  assert.equal(remembering.profile.ledgers?.tessel?.id, 2);
  assert.equal((await remembering.ledger("tessel")).domain.ledger_id, 3);
});

/** Returns a proof in which `rewrite` has replaced the first entry whose key has a prefix and ends as given. */
function withEntry(
  proof: Uint8Array,
  prefix: string,
  ending: number,
  rewrite: (entry: Entry) => Uint8Array[],
  root: string,
) {
  const entry =
    provenEntries(root, proof).find(({ key }) => Buffer.from(key).includes(prefix) && key.at(-1) === ending) ??
    assert.fail(`the proof has no such entry of ${prefix}`);
  const [whole, old] = [Buffer.from(proof), Buffer.concat(shown(entry))];
  const at = whole.indexOf(old);
  return Buffer.concat([whole.subarray(0, at), ...rewrite(entry), whole.subarray(at + old.length)]);
}

const shown = ({ key, value }: Entry) => [Uint8Array.of(2, key.length), key, new Writer().bytes(value).finish()];
/** Is an entry's true hash in its place, so that the proof still belongs to the state. */
const pruned = ({ key, value }: Entry) => [
  Uint8Array.of(0),
  sha256(Buffer.concat([Uint8Array.of(3, key.length), key, value])),
];

test("nodes cannot prove that there is no successor, or another one", async () => {
  const editing =
    (prefix: string, ending: number, rewrite: (entry: Entry) => Uint8Array[]) => (truth: QueryResponse) => ({
      ...truth,
      proof: withEntry(truth.proof, prefix, ending, rewrite, truth.block?.header?.state ?? ""),
    });
  const lies: [RegExp, (truth: QueryResponse) => QueryResponse][] = [
    [/another state/, editing("a/heir/", 2, ({ key }) => shown({ key, value: Uint8Array.of(1) }))],
    [/leaves out an entry/, editing("a/heir/", 2, pruned)],
    [/leaves out an entry/, editing("a/end/", 2, pruned)],
    [/leaves out an entry/, editing("a/ledger-name/", ~3 & 255, pruned)],
    [/another state/, (truth) => ({ ...truth, proof: beforeTakeover.proof })],
    [/behind height/, () => beforeTakeover],
  ];
  for (const [refusal, lie] of lies) {
    const among = (liars: readonly string[], patienceMs?: number) => {
      const forging: typeof fetch = async (url, init) => {
        const response = await fetch(url, init);
        if (!String(url).endsWith("/Query") || !liars.includes(new URL(String(url)).origin) || !response.ok)
          return response;
        const truth = fromBinary(QueryResponseSchema, new Uint8Array(await response.arrayBuffer()));
        return answer(toBinary(QueryResponseSchema, truth.answerJson.includes('"namesakes"') ? lie(truth) : truth));
      };
      return new Client(profile, { fetch: forging, patienceMs }).ledger(2);
    };
    await assert.rejects(read(await among(profile.providers, 2000)), refusal);
    assert.deepEqual(await read(await among(profile.providers.slice(0, -1))), followed);
  }
});

/** Returns a client to which the provider's nodes give no answer for as long as `isSilent` says. */
function deserted(isSilent: (origin: string) => boolean, patienceMs?: number): Client {
  const dropping: typeof fetch = (url, init) => {
    const { origin } = new URL(String(url));
    return profile.providers.includes(origin) && isSilent(origin) ? silence(init) : fetch(url, init);
  };
  return new Client(profile, { fetch: dropping, patienceMs });
}

test("a silent first node of the provider hides no takeover", async () => {
  const client = () => deserted((origin) => origin === profile.providers[0]);
  assert.equal((await client().ledger("tessel")).domain.ledger_id, 3);
  assert.deepEqual(await read(await client().ledger(2)), followed);
});

test("without the provider a stopped ledger is not read, and a follower waits", async () => {
  let isDown = true;
  const client = deserted(() => isDown, 3000);
  const byName = client.ledger("tessel").then((tessel) => tessel.header());
  const retired = await client.ledger(2);
  await Promise.all([assert.rejects(byName, /ask for ledger 2/), assert.rejects(read(retired), UnreachableError)]);
  const waiting = () => {
    isDown = false;
  };
  assert.deepEqual(await read(retired, { follow: true, waiting }), followed);
});

test("a name that was opened with no node in reach is checked at the first read", async () => {
  let isOffline = true;
  const client = new Client(profile, {
    fetch: (url, init) => (isOffline ? silence(init) : fetch(url, init)),
    patienceMs: 3000,
  });
  const tessel = await client.ledger("tessel");
  assert.equal(tessel.domain.ledger_id, 2);
  isOffline = false;
  await assert.rejects(tessel.statusUnverified(), /has passed from ledger 2 to ledger 3/);
});

test("a follower that starts with no node in reach reads the ledger that has the name by then", async () => {
  let isOffline = true;
  const client = new Client(profile, {
    fetch: (url, init) => (isOffline ? silence(init) : fetch(url, init)),
    patienceMs: 3000,
  });
  const tessel = await client.ledger("tessel");
  isOffline = false;
  const cursors = [];
  for await (const { cursor } of tessel.events({ follow: true })) {
    cursors.push(placeOf(cursor));
    if (placeOf(cursor) === "2:0@3") break;
  }
  assert.deepEqual([cursors[0], cursors.at(-1)], ["2:0@2", "2:0@3"], "the name covers its predecessor");
});

test("the provider's cursor is refused on a consumer, and one without an id everywhere", async () => {
  const client = new Client(profile);
  const provider = await client.ledger(0);
  const after: string = (await provider.events().next()).value?.cursor;
  await assert.rejects(read(await client.ledger(1), { after }), /another currency/);
  for (const id of [0, 1]) await assert.rejects(read(await client.ledger(id), { after: "2:0" }), /has no ledger's id/);
  assert.equal(placeOf((await provider.events({ after }).next()).value?.cursor), "3:0@0");
});

test("one node that names a false relative, or a launch that waits, does not stop a reader", async () => {
  assert.deepEqual(readDuringLaunch, followed.slice(0, 1));
  const liars = profile.providers.slice(0, 1);
  assert.deepEqual(await read(await misled(liars, { successor: { id: 1 } }).ledger(2)), followed);
  const quill = await misled(liars, { namesakes: [{ id: 3 }] }).ledger(1);
  assert.equal(placeOf((await quill.events({ follow: true }).next()).value?.cursor), "2:0@1");
});

test("a reader of a silent ledger renews its checkpoint from the provider", () => {
  assert.ok(renewedMs > 0);
});

test("a reader does not end at the last block of a node that is cut off", async () => {
  const stale = shiftPort(profile.providers[0] ?? "", 1) ?? "";
  const oldHeader = Buffer.from(toBinary(GetHeaderRequestSchema, create(GetHeaderRequestSchema, { height: 1n })));
  const cutOff: typeof fetch = async (url, init) => {
    if (url === `${stale}/harbor.v1.LedgerService/GetBlocks`) return answer(new Uint8Array());
    return fetch(url, url === `${stale}/harbor.v1.LedgerService/GetHeader` ? { ...init, body: oldHeader } : init);
  };
  const { height } = (await (await new Client(profile).ledger(1)).header()).header;
  const open = () =>
    new Client({ ...profile, ledgers: { quill: { id: 1, slot: 1, height: 0 } } }, { fetch: cutOff }).ledger(1);
  assert.equal(
    placeOf((await (await open()).events({ after: `${height}:0@1` }).next()).value?.cursor),
    `${height + 1}:0@1`,
  );
  assert.ok((await (await open()).header()).header.height >= height);
  await assert.rejects(read(await open(), { after: "99999:0@1" }), /past the newest block/);
});

test("a follower ends as pruned only if every node says so", async () => {
  const keeper = shiftPort(profile.providers[3] ?? "", 1) ?? "";
  let isKeeperDown = true;
  const pruning: typeof fetch = async (url, init) => {
    if (!String(url).endsWith("/GetBlocks")) return fetch(url, init);
    if (isKeeperDown && String(url).startsWith(keeper)) throw new TypeError("fetch failed");
    return Response.json({ code: "out_of_range" }, { status: 400 });
  };
  const waiting = () => {
    isKeeperDown = false;
  };
  const quill = await new Client(profile, { fetch: pruning, patienceMs: 3000 }).ledger(1);
  await assert.rejects(read(quill, { follow: true, waiting }), /no node of quill keeps block 1/);
  assert.equal(isKeeperDown, false);
});

test("a transfer is not mistaken for the successor's that has its number", async () => {
  const client = new Client(profile);
  assert.deepEqual(await client.transferUnverified(early), { status: "delivered" });
  assert.deepEqual(await client.transferUnverified(late, { sentOn: 3 }), { status: "delivered" });
  // This is what a receipt from after the export would hold.
  assert.deepEqual(await client.transferUnverified(late, { sentOn: 2 }), { status: "never_left" });
  await assert.rejects(client.transferUnverified(late), /give sentOn/);
});
