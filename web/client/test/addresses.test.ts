import assert from "node:assert/strict";
import { test } from "node:test";
import { shiftPort } from "../src/api.js";

test("a published address that makes no URL names no consumer's node", () => {
  for (const host of ["127.0.0.256", "10.0.0.1.5", "node.1"]) {
    assert.equal(shiftPort(`http://${host}:26700`, 1), undefined);
  }
  assert.equal(shiftPort("http://127.0.0.255:26700", 1), "http://127.0.0.255:26701");
});
