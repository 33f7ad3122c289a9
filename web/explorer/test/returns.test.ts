// What the page concludes from a run of statuses. No ledger runs here.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { GetStatusResponseSchema } from "@harbor/client/api";
import type { Ledger } from "../src/data/network.js";
import { followOutages } from "../src/data/outages.js";

/** Returns a function that shows the page one more status, and says how v3 stands then. */
function follow() {
  const update = followOutages();
  return (state: string, height: number, absent: string[], caughtUp = true) => {
    const status = create(GetStatusResponseSchema, { state, height: BigInt(height), node: { absent, caughtUp } });
    const live = [{ id: 0, status } as Ledger];
    // A page is drawn more than once for each status.
    update(live);
    const { down, back } = update(live);
    return down.has("v3") ? "down" : back.has("v3") ? "back" : "well";
  };
}

test("old blocks that a node fetches after a cut do not bring a validator back", () => {
  const poll = follow();
  assert.equal(poll("stalled", 10, ["v3"], false), "down");
  assert.equal(poll("running", 20, [], false), "down");
  assert.equal(poll("running", 34, []), "down");
  assert.equal(poll("running", 38, ["v3"]), "down");
  assert.equal(poll("running", 42, []), "down");
  assert.equal(poll("running", 44, []), "down");
  assert.equal(poll("running", 45, []), "back");
});

test("on a ledger that has stopped, a validator is back when two statuses agree", () => {
  const poll = follow();
  assert.equal(poll("stalled", 10, ["v2", "v3"]), "down");
  assert.equal(poll("stalled", 10, ["v2"]), "down");
  assert.equal(poll("stalled", 10, ["v2"]), "back");
});
