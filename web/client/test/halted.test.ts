// A ledger halts, days before it could be retired, and no node of the provider answers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, type Profile } from "../src/index.js";
import { Devnet, eventually } from "./devnet.js";

const devnet = new Devnet();
after(() => devnet.remove());

test("a halted ledger keeps its name without the provider only while it cannot have been retired", async (t) => {
  const periods =
    "--set block_interval=200ms --set trust_period=8s --set maturity_period=5d --set unbonding_period=21d";
  await devnet.run(`harbor devnet up --detach --accounts 0 --consumers 1 ${periods}`);
  const profile: Profile = JSON.parse(devnet.read("profile.json"));
  const quill = await new Client(profile).ledger("quill");
  await eventually("it has a block", async () => (await quill.header()).header.height > 0);
  await devnet.run("harbor-lab fault relay-stop --ledger quill");
  await eventually("it halts", async () => (await quill.statusUnverified()).state === "halted");

  const withoutProvider: typeof fetch = (url, init) =>
    profile.providers.includes(new URL(String(url)).origin) ? Promise.reject(new Error("down")) : fetch(url, init);
  const ledgers = { quill: { id: 1, slot: 1, height: 0 } };
  const supply = async () => {
    const client = new Client({ ...profile, ledgers }, { fetch: withoutProvider });
    return (await client.ledger("quill")).queryUnverified("supply");
  };
  assert.ok(await supply());
  const now = Date.now;
  t.mock.method(Date, "now", () => now() + 3 * 86_400_000);
  await assert.rejects(supply(), /has not passed/);
});
