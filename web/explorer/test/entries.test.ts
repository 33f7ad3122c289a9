import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { EventSchema } from "@harbor/client/api";
import { joined, movesNothing } from "../src/data/entries.js";

const at = (height: number, index: number, kind: string) => ({
  height,
  index,
  id: "",
  event: create(EventSchema, { kind, amount: 100n }),
});
const rowsOf = (...entries: ReturnType<typeof at>[]) =>
  joined(entries)
    .filter((entry) => !movesNothing(entry))
    .map(({ event }) => event.kind);

test("a sponsorship is one row", () => {
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(1, 2, "fee:sponsored")), ["fee:sponsored"]);
});

test("a transfer joins only the movement just before it, and without one has no row", () => {
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(1, 2, "asset:sent")), ["asset:sent"]);
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(1, 3, "asset:sent")), ["transfer"]);
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(2, 2, "asset:arrived")), ["transfer"]);
});
