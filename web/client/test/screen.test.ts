// Answers that would decode to many times their size. No ledger runs here.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create, ScalarType, toBinary } from "@bufbuild/protobuf";
import { nestedTypes } from "@bufbuild/protobuf/reflect";
import { Code, connect, LedgerService, ProgressSchema } from "../src/api.js";
import { PartialState } from "../src/chain/state.js";
import { answer } from "./stubs.js";

const giving = (response: Response) => connect("http://node.invalid", async () => response);
const tooLarge = { code: Code.ResourceExhausted };

/** Returns four million empty items of a field. */
const emptyItems = (field: number) => Buffer.alloc(8 << 20, Uint8Array.of((field << 3) | 2, 0));

test("a page, a stream's message and an error are bounded before they are decoded", async () => {
  await assert.rejects(
    giving(answer(emptyItems(1)))
      .getBlocks({})
      .then(Boolean),
    tooLarge,
  );
  const stream = giving(answer(emptyItems(ProgressSchema.field.refusals.number), true)).watch({});
  await assert.rejects(stream[Symbol.asyncIterator]().next().then(Boolean), tooLarge);
  const error = Response.json({ code: "internal", details: Array(100_000).fill({}) }, { status: 500 });
  await assert.rejects(giving(error).getStatus({}), tooLarge);
});

test("a false tag hides nothing from the count", async () => {
  await assert.rejects(giving(answer(Uint8Array.of(1 << 3, 0))).getBlocks({}), /malformed/);
});

test("the count knows every kind of field that the API has", () => {
  const { STRING, BYTES, BOOL, UINT32, UINT64, INT32, INT64, SINT32, SINT64 } = ScalarType;
  const known = [undefined, STRING, BYTES, BOOL, UINT32, UINT64, INT32, INT64, SINT32, SINT64];
  const types = [LedgerService.file, ...LedgerService.file.dependencies].flatMap((file) => [...nestedTypes(file)]);
  for (const field of types.flatMap((type) => (type.kind === "message" ? type.fields : []))) {
    assert.ok(field.fieldKind !== "map" && known.includes(field.scalar), String(field));
  }
});

test("a stream's messages pass however they are split", async () => {
  const heights = [7n, 0n, 9n];
  const messages = heights.map((height) => answer(toBinary(ProgressSchema, create(ProgressSchema, { height })), true));
  const parts = await Promise.all(messages.map(async (message) => Buffer.from(await message.arrayBuffer())));
  const whole = Buffer.concat([...parts, Buffer.from("\x02\0\0\0\x02{}")]);
  for (const size of [1, 3, whole.length]) {
    const body = new ReadableStream({
      start(stream) {
        for (let at = 0; at < whole.length; at += size) stream.enqueue(whole.subarray(at, at + size));
        stream.close();
      },
    });
    const heard = [];
    for await (const { height } of giving(new Response(body, messages[0])).watch({})) heard.push(height);
    assert.deepEqual(heard, heights);
  }
});

test("a false proof of state is given up before it fills the memory", () => {
  let proof = Buffer.alloc(33);
  for (let at = 20; at > 0; at--) proof = Buffer.concat([Uint8Array.of(1, 0, at), proof, proof]);
  assert.throws(() => new PartialState("", proof), /too large/);
});
