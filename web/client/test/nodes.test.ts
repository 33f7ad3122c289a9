// Whom a reader asks, and whose answer it takes, by answers that are made up. No ledger runs here.

import assert from "node:assert/strict";
import { test } from "node:test";
import { EventReader } from "../src/ledger/events.js";
import { provePrices } from "../src/ledger/prices.js";
import { type Attempt, Nodes } from "../src/nodes/nodes.js";
import { onArrival } from "../src/nodes/transport.js";
import type { Catalog, Entry } from "../src/standing/catalog.js";
import type { Source } from "../src/verify/history.js";
import { silence } from "./stubs.js";

const urls = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
const twoNodes = () => new Nodes("quill", () => urls, { patienceMs: 60_000 });

test("a part of an answer does not outrun a whole one, and is taken if none comes", async () => {
  for (const fails of [false, true]) {
    let finish: (() => void) | undefined;
    const read = () =>
      new Promise<string>((resolve, reject) => {
        if (finish) {
          setImmediate(finish);
          resolve("part");
        }
        finish = () => (fails ? reject(new Error("it broke off")) : resolve("whole"));
      });
    const taken = await twoNodes().ask(read, undefined, { isPartial: (got) => got === "part" });
    assert.equal(taken, fails ? "part" : "whole");
  }
});

test("a node that keeps sending cannot prevent the proof of the fee", async (t) => {
  const nodes = twoNodes();
  const state = async ({ service, options }: Attempt) => {
    if (service !== nodes.services[0]) return { rules: 5, get: () => ({ Terms: { Fee: 3n } }) };
    const sending = setInterval(() => options.contextValues?.get(onArrival)?.(0), 20);
    t.after(() => clearInterval(sending));
    return silence({ signal: options.signal });
  };
  assert.deepEqual(await provePrices({ id: 1, nodes, history: { state } } as unknown as Source), { fee: 3n });
});

test("the events of a name begin on the first ledger of its line that had it", async () => {
  const line = ["quill", "heir", "heir"].map((name, index) => {
    const id = index + 1;
    const prover = {
      fate: async () => ({ successor: id + 1 }),
      standing: async () => ({}),
      fateWithEnd: () => Promise.reject(new Error(`began on ${id}`)),
    };
    return { id, name, prover } as unknown as Entry;
  });
  const catalog = { currencyOf: async () => 1, byId: async (id: number) => line[id - 1] } as unknown as Catalog;
  const newest = line[2] as Entry;
  await assert.rejects(new EventReader(catalog, {}, "heir").read(newest, async () => newest).next(), /began on 2/);
});

test("any patience gives a call a timeout that a node can read and a timer can hold", async () => {
  for (const patienceMs of [2500.5, Number.POSITIVE_INFINITY]) {
    const timeoutMs = await new Nodes("quill", urls, { patienceMs }).askAll(async ({ options }) => options.timeoutMs);
    assert.ok(timeoutMs && Number.isInteger(timeoutMs) && timeoutMs < 2 ** 31, `${timeoutMs}`);
  }
});
