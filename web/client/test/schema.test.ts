import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { describedOperation, items, type Type } from "../src/index.js";

const published: { type: Type; vectors: { arguments: unknown; body?: string; field?: string }[] } = JSON.parse(
  readFileSync(new URL("../../../app/schema/testdata/vectors.json", import.meta.url), "utf8"),
);

const encode = (type: Type, values: unknown) =>
  describedOperation(
    { name: "game", operations: [{ name: "move", arguments: type, since: 1 }], queries: [] },
    "move",
    values,
  );

test("a description encodes as the Go type does, or names the same field", () => {
  for (const { arguments: values, body, field } of published.vectors) {
    if (body) assert.equal(bytesToHex(encode(published.type, values).body), body, JSON.stringify(values));
    else assert.throws(() => encode(published.type, values), { name: "ArgumentError", field }, JSON.stringify(values));
  }
});

test("a number past 2^53 must be a bigint", () => {
  assert.equal(bytesToHex(encode({ kind: "uint64" }, 2n ** 64n - 1n).body), "ffffffffffffffffff01");
  assert.throws(() => encode({ kind: "uint64" }, 2 ** 53), /not an exact whole number/);
});

test("a hostile description costs little", () => {
  const huge = (element: Type): Type => ({ kind: "array", length: 60_000, element });
  const type = { kind: "struct", fields: [{ name: "a", type: huge(huge(huge({ kind: "struct" }))), optional: true }] };
  assert.throws(() => encode(type, {}), /too large/);
});

test("an item's attributes are in the order of their bytes", () => {
  const { body } = items.mint(1, { attributes: { "🔥": "3", ＨＰ: "40", name: "axe" } });
  assert.match(Buffer.from(body).toString(), /name.*ＨＰ.*🔥/su);
});
