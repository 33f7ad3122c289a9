// What a reader of events asks for ahead of its caller, from a node that never gives a memo.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { encodeResult } from "../src/chain/result.js";
import { Key } from "../src/index.js";
import { EventReader } from "../src/ledger/events.js";
import type { Catalog, Entry } from "../src/standing/catalog.js";
import { headerAfter } from "./places.js";

const [shop, other] = [Key.generate().address, Key.generate().address];

/** Reads the first of 41 blocks. Each of the others pays these accounts, in a transaction each. */
async function readFirst(payees: string[], signal?: AbortSignal) {
  const paying = (to: string) => encodeResult({ id: "00".repeat(32), events: [{ kind: "transfer", to, amount: 1 }] });
  const payout = { header: headerAfter(undefined, "v0"), results: [paying(shop)] };
  const later = Array.from({ length: 40 }, (_, index) => ({
    header: { ...payout.header, height: index + 2, tx_count: payees.length },
    results: payees.map(paying),
  }));
  const calls: (AbortSignal | undefined)[] = [];
  const getBlock = (_: unknown, options: { signal?: AbortSignal }) => new Promise(() => calls.push(options.signal));
  const ledger = {
    id: 1,
    name: "quill",
    prover: { standing: async () => ({ height: 41 }), fateWithEnd: async () => ({}) },
    history: { highest: 41, blocksDue: () => 41, blocks: async () => [payout, ...later], stopsShort: () => false },
    nodes: {
      ask: (read: (attempt: unknown) => unknown, signal?: AbortSignal) =>
        read({ service: { getBlock }, options: { signal } }),
    },
  } as unknown as Entry;
  const catalog = { currencyOf: async () => 1 } as unknown as Catalog;
  const pages = new EventReader(catalog, { account: shop, signal }).read(ledger, async () => ledger);
  await pages.next();
  await settle();
  return { pages, running: () => calls.filter((call) => !call?.aborted).length };
}

test("an abort ends the calls that were made ahead", async () => {
  const stopper = new AbortController();
  const { running } = await readFirst([shop], stopper.signal);
  assert.equal(running(), 32);
  stopper.abort();
  assert.equal(running(), 0);
});

test("leaving the loop ends the calls that were made ahead", async () => {
  const { pages, running } = await readFirst([shop]);
  assert.equal(running(), 32);
  await pages.return(undefined);
  assert.equal(running(), 0);
});

test("calls made ahead ask for few transactions in all, however many the blocks have", async () => {
  const others = (count: number) => Array<string>(count).fill(other);
  assert.equal((await readFirst([shop, ...others(98), shop])).running(), 0);
  assert.equal((await readFirst([shop, ...others(28), shop])).running(), 2);
  assert.equal((await readFirst([...others(50), shop, ...others(50)])).running(), 32);
});
