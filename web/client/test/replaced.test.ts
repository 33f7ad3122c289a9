import assert from "node:assert/strict";
import { test } from "node:test";
import { type Header, hashHeader } from "../src/chain/header.js";
import { EventReader } from "../src/ledger/events.js";
import type { Catalog, Entry } from "../src/standing/catalog.js";
import { headerAfter, placeOf } from "./places.js";

test("a follower does not read on from a block that has been replaced", async () => {
  const first = headerAfter(undefined, "v0");
  const served = [first, headerAfter(first, "v1"), headerAfter(headerAfter(first, "v2"), "v3")];
  const ledger = {
    id: 1,
    name: "quill",
    prover: { fateWithEnd: async () => ({}) },
    history: { highest: 3, stopsShort: () => false },
    nodes: { ask: async () => ({ page: [{ header: served.shift(), results: [] }] }) },
  } as unknown as Entry;
  const catalog = { currencyOf: async () => 1 } as unknown as Catalog;
  const pages = new EventReader(catalog, { after: "1:0@1", follow: true }).read(ledger, async () => ledger);
  assert.equal(placeOf((await pages.next()).value?.cursor), "2:0@1");
  assert.equal(placeOf((await pages.next()).value?.cursor), "3:0@1");
  await assert.rejects(pages.next(), /block 2 of ledger 1 was replaced .* go on from 2:0@1/);
});

test("a stored cursor is refused once the block that it had read is replaced", async () => {
  const first = headerAfter(undefined, "v0");
  const [lost, replacement] = [headerAfter(first, "v1"), headerAfter(first, "v2")];
  const read = async (after: string, ...blocks: Header[]) => {
    const highest = blocks.at(-1)?.height ?? 0;
    const history = {
      highest,
      stopsShort: () => false,
      blocksDue: () => 1,
      header: async (_: unknown, height: number) => ({ header: blocks[height - 1] }),
      blocks: async (_: unknown, height: number) => blocks.slice(height - 1).map((header) => ({ header, results: [] })),
    };
    const prover = { fateWithEnd: async () => ({}), standing: async () => ({ height: highest }) };
    const nodes = { ask: (call: () => unknown) => call() };
    const ledger = { id: 1, name: "quill", prover, history, nodes } as unknown as Entry;
    let last = after;
    for await (const page of new EventReader({} as Catalog, { after }).read(ledger, async () => ledger))
      last = page.cursor;
    return last;
  };
  const stored = await read("1:0@1", first, lost);
  for (const cursor of [stored, stored.replace("3:0", "2:1")]) {
    assert.equal(await read(cursor, first, lost), stored);
    assert.equal(placeOf(await read(cursor, first, lost, headerAfter(lost, "v3"))), "4:0@1");
    await assert.rejects(read(cursor, first, replacement), /block 2 of ledger 1 was replaced/);
    await assert.rejects(
      read(cursor, first, replacement, headerAfter(replacement, "v3")),
      /block 2 of ledger 1 was replaced/,
    );
  }
});

test("a reader does not go on to a successor from a last block that was replaced", async () => {
  const first = headerAfter(undefined, "v0");
  const [lost, replacement] = [headerAfter(first, "v1"), headerAfter(first, "v2")];
  const served = [first, lost];
  const end = { height: 2, hash: hashHeader(replacement) };
  const ledger = {
    id: 1,
    name: "quill",
    prover: { fateWithEnd: async () => (served.length > 0 ? {} : { end, successor: 2 }) },
    history: { highest: 2, stopsShort: () => false },
    nodes: { ask: async () => ({ page: [{ header: served.shift(), results: [] }] }) },
  } as unknown as Entry;
  const catalog = { byId: async () => ledger } as unknown as Catalog;
  const pages = new EventReader(catalog, { after: "1:0@1", follow: true }).read(ledger, async () => ledger);
  assert.equal(placeOf((await pages.next()).value?.cursor), "2:0@1");
  assert.equal(placeOf((await pages.next()).value?.cursor), "3:0@1");
  await assert.rejects(pages.next(), /block 2 of ledger 1 was replaced/);
});
