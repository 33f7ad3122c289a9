import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { EventSchema } from "@harbor/client/api";
import { addEntry, type Entry, isFarEnd } from "../src/data/entries.js";

const at = (height: number, index: number, kind: string, amount = 100n) => ({
  height,
  index,
  id: "",
  event: create(EventSchema, { kind, amount }),
});
function listed(application: string, ...entries: Entry[]): Entry[] {
  const rows: Entry[] = [];
  for (const entry of entries) addEntry(rows, entry, application);
  return rows.filter((row) => !isFarEnd(row));
}
const rowsOf = (...entries: Entry[]) => listed("", ...entries).map(({ event }) => event.kind);

test("a sponsorship is one row", () => {
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(1, 2, "fee:sponsored")), ["fee:sponsored"]);
});

test("a transfer joins only the movement just before it, and without one has no row", () => {
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(1, 2, "asset:sent")), ["asset:sent"]);
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(1, 3, "asset:sent")), ["transfer"]);
  assert.deepEqual(rowsOf(at(1, 1, "transfer"), at(2, 2, "asset:arrived")), ["transfer"]);
});

test("only movements have amounts, whether or not the application's events are known", () => {
  const amountsOf = (application: string) =>
    listed(
      application,
      at(1, 1, "loan_interest", 3n),
      at(1, 2, "transfer", 3n),
      at(1, 3, "transfer", 97n),
      at(1, 4, "loan_repaid"),
    ).map(({ event, movement }) => `${event.kind} ${movement?.amount ?? ""}`);
  assert.deepEqual(amountsOf("lending"), ["loan_interest ", "loan_repaid 3", "loan_repaid 97"]);
  assert.deepEqual(amountsOf("pawnshop"), ["loan_interest ", "transfer 3", "transfer 97", "loan_repaid "]);
});
