// Where a transfer stands, by answers that are made up. No ledger runs here.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type AskLedger, locateTransfer } from "../src/application/transfers.js";

const transfer = { origin: 1, number: 1, destination: 2, asset: 1, from: "", to: "", amount: 25 };

/** The destination is silent. The origin has sent so many transfers, and the provider has had them all. */
function asking(sent: number, end?: object): AskLedger {
  const none = { confirmed: 0, received: 0 };
  return async <T>(ledger: number, name: string, request: object) => {
    if (ledger === 2) throw new Error("it is silent");
    const answers: Record<string, object> = {
      line: { ...request, state: "running" },
      lineage: { end },
      passage: { origin: { ...none, received: sent }, destination: none, taken: 0, queued: true },
      "harbor-transfer": { ...none, sent, newest: 0, forgotten: 0 },
    };
    return answers[name] as T;
  };
}

test("a silent destination may have had the transfer", async () => {
  assert.deepEqual(await locateTransfer(transfer, asking(1)), { status: "unknown" });
});

test("a transfer past its ledger's end never left, also before there is a successor", async () => {
  assert.equal((await locateTransfer(transfer, asking(0))).status, "in_flight");
  assert.deepEqual(await locateTransfer(transfer, asking(0, { height: 7 })), { status: "never_left" });
});

test("a node that lags behind its ledger's end does not show that a transfer never left", async () => {
  const [lagging, current] = [asking(0, { height: 7 }), asking(1, { height: 7 })];
  const ask: AskLedger = (ledger, name, request, minHeight = 0) =>
    (ledger === 1 && minHeight < 7 ? lagging : current)(ledger, name, request);
  assert.deepEqual(await locateTransfer(transfer, ask), { status: "unknown" });
});

test("an arrival is final only once the provider has read it, or its ledger has ended with it", async () => {
  const statusIf = async (queued: boolean, end?: object) => {
    const counts = { sent: 1, confirmed: 0, received: 1 };
    const ask: AskLedger = async <T>(_: number, name: string, request: object) => {
      const answers: Record<string, object> = {
        line: { ...request, state: "running" },
        lineage: { end },
        passage: { origin: counts, destination: counts, queued },
        "harbor-transfer": { ...counts, newest: 1, forgotten: 0 },
      };
      return answers[name] as T;
    };
    return (await locateTransfer(transfer, ask)).status;
  };
  assert.equal(await statusIf(true), "in_flight");
  assert.equal(await statusIf(false), "delivered");
  assert.equal(await statusIf(true, { height: 7 }), "delivered");
});

test("an origin's answer from before a transfer says nothing of it, though others have counted its number", async () => {
  const counts = { sent: 0, confirmed: 0, received: 0 };
  const ask: AskLedger = async <T>(_: number, name: string, request: object) => {
    const answers: Record<string, object> = {
      line: { ...request, state: "running" },
      lineage: {},
      passage: { origin: { ...counts, received: 1 }, destination: counts },
      "harbor-transfer": { ...counts, newest: 1, forgotten: 0 },
    };
    return answers[name] as T;
  };
  assert.deepEqual(await locateTransfer(transfer, ask), { status: "unknown" });
});
