// A ledger retires, and another takes over its funds and its name.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { QueryResponseSchema } from "../src/api.js";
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
} from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
const account = Key.generate().address;
const deposit = (amount: number) =>
  devnet.run(`harbor pay --ledger tessel --from alice --to ${account} --amount ${amount} --memo m${amount}`);
let profile: Profile;
let followed: PlacedEvent[];
let readDuringLaunch: unknown;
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

/** Returns a client to which some nodes of the provider give a false lineage. */
function misled(liars: readonly string[], lie: object): Client {
  const misleading: typeof fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (!String(url).endsWith("/Query") || !liars.includes(new URL(String(url)).origin) || !response.ok)
      return response;
    const answer = fromBinary(QueryResponseSchema, new Uint8Array(await response.arrayBuffer()));
    if (answer.answerJson.includes('"namesakes"'))
      answer.answerJson = JSON.stringify({ ...JSON.parse(answer.answerJson), ...lie });
    return new Response(toBinary(QueryResponseSchema, answer), { headers: { "Content-Type": "application/proto" } });
  };
  return new Client(profile, { fetch: misleading });
}

before(async () => {
  const periods = "--set trust_period=10s --set maturity_period=10s --set unbonding_period=20s";
  await devnet.run(`harbor devnet up --detach --accounts 0 --consumers 2 ${periods}`);
  await deposit(1);
  early = await sendAbroad();
  profile = JSON.parse(devnet.read("profile.json"));
  const following = read(await new Client(profile, { patienceMs: 60_000 }).ledger("tessel"), {
    follow: true,
    signal: AbortSignal.timeout(180_000),
  });
  const takeOver = async () => {
    await devnet.retire("tessel");
    await devnet.proposeSuccessor("tessel");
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
  assert.deepEqual(followed, await devnet.lines(`harbor events --ledger 2 --after 0:0 --account ${account}`));
});

test("a name means the successor, also to an old profile, and a cursor keeps its own ledger", async () => {
  const client = new Client(profile);
  const [tessel, retired] = [await client.ledger("tessel"), await client.ledger(2)];
  assert.deepEqual([tessel.domain.ledger_id, retired.domain.ledger_id, retired.name], [3, 2, "tessel"]);
  assert.deepEqual(await read(tessel, { after: "0:0@2" }), followed);
  assert.deepEqual(await read(tessel, { after: followed[0]?.cursor }), followed.slice(1));
  await assert.rejects(read(tessel, { after: "5:0" }), /ledgers 2 and 3 have both had the name tessel/);
  await assert.rejects(read(tessel, { after: "5:0@1" }), /another currency/);
  await assert.rejects(read(tessel, { after: "9999:0@2" }), /what followed was undone/);
});

test("nodes cannot name a false successor", async () => {
  const retired = await misled(profile.providers, { successor: { id: 1 } }).ledger(2);
  await assert.rejects(read(retired), /falsely named ledger 1/);
});

test("one node that names a false relative, or a launch that waits, does not stop a reader", async () => {
  assert.deepEqual(readDuringLaunch, followed.slice(0, 1));
  const liars = profile.providers.slice(0, 1);
  assert.deepEqual(await read(await misled(liars, { successor: { id: 1 } }).ledger(2)), followed);
  const quill = await misled(liars, { namesakes: [{ id: 3 }] }).ledger(1);
  assert.equal((await quill.events({ follow: true }).next()).value?.cursor, "2:0@1");
});

test("a transfer is not mistaken for the successor's that has its number", async () => {
  const client = new Client(profile);
  assert.deepEqual(await client.transferUnverified(early), { status: "delivered" });
  assert.deepEqual(await client.transferUnverified(late, { sentOn: 3 }), { status: "delivered" });
  // This is what a receipt from after the export would hold.
  assert.deepEqual(await client.transferUnverified(late, { sentOn: 2 }), { status: "never_left" });
  await assert.rejects(client.transferUnverified(late), /give sentOn/);
});
