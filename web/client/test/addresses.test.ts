import assert from "node:assert/strict";
import { test } from "node:test";
import { shiftPort } from "../src/api.js";

test("a published address that makes no URL names no consumer's node", () => {
  for (const host of ["127.0.0.256", "10.0.0.1.5", "node.1"]) {
    assert.equal(shiftPort(`http://${host}:26700`, 1), undefined);
  }
  assert.equal(shiftPort("http://127.0.0.255:26700", 1), "http://127.0.0.255:26701");
});

test("a port that is the scheme's default is shifted if it is written", () => {
  assert.equal(shiftPort("https://node.example:443", 2), "https://node.example:445");
  assert.equal(shiftPort("http://[::1]:80/", 1), "http://[::1]:81");
  assert.equal(shiftPort("http://[::80]", 1), undefined);
});

test("a consumer's address keeps the provider's path", () => {
  assert.equal(shiftPort("https://node.example:7200/harbor/", 1), "https://node.example:7201/harbor");
});
