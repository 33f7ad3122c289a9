// Whether a ledger runs, for a client whose clock is wrong. Time is simulated.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { checkKept } from "../src/ending.js";
import { UnreachableError } from "../src/errors.js";
import { Lineage } from "../src/lineage.js";
import { askUnlessLive, isLive, type Source } from "../src/newest.js";
import type { Receipt } from "../src/receipt.js";

/** A ledger whose first block is so old by this clock. Each rest takes a second, and brings a block if it runs. */
function ledger(t: TestContext, ageMs: number, runs: boolean): Source {
  t.mock.timers.enable({ apis: ["Date"], now: 1e12 });
  t.mock.method(performance, "now", () => Date.now());
  const time = () => new Date(Date.now() - ageMs).toISOString();
  const history = { highest: 1, seen: { time: time() }, header: async () => ({ header: { height: history.highest } }) };
  const attempt = { options: {}, service: { getHeader: async () => ({}) } };
  const ask = (read: (attempt: unknown) => unknown) => read(attempt);
  let rests = 0;
  const rest = async () => {
    if (++rests > 100) throw new Error("it waits without end");
    t.mock.timers.tick(1000);
    if (runs) Object.assign(history, { highest: history.highest + 1, seen: { time: time() } });
  };
  t.after(() => assert.ok(rests <= 100, "the wait has a bound"));
  return { id: 1, name: "quill", history, nodes: { ask, askOnce: ask, rest } } as unknown as Source;
}

const outage = () => Promise.reject(Object.create(UnreachableError.prototype));

for (const ageMs of [7000, -30_000]) {
  test(`a ledger whose blocks all seem ${ageMs} ms old runs without the provider`, async (t) => {
    assert.equal(await askUnlessLive(ledger(t, ageMs, true), outage), undefined);
  });
}

test("the provider's answer counts before blocks that are not recent", async (t) => {
  const answerLate = async (signal: AbortSignal) => {
    await new Promise(setImmediate);
    signal.throwIfAborted();
    return "taken over";
  };
  assert.equal(await askUnlessLive(ledger(t, -300_000, true), answerLate), "taken over");
});

test("a stopped ledger whose last block is in a slow clock's future does not run", async (t) => {
  const stopped = ledger(t, -300_000, false);
  assert.equal(isLive(stopped), false);
  await assert.rejects(askUnlessLive(stopped, outage), UnreachableError);
});

test("a caller with a signal, which may be a short deadline, does not wait for the provider", async (t) => {
  const running = ledger(t, 0, true);
  const lineage = new Lineage(running, async () => running);
  const { mock } = t.mock.method(lineage, "endBriefly", async () => undefined);
  const receipt = { status: "succeeded", height: 1 } as Receipt;
  await checkKept(running, lineage, receipt, new AbortController().signal);
  assert.equal(mock.callCount(), 0);
  await checkKept(running, lineage, receipt);
  assert.equal(mock.callCount(), 1);
});
