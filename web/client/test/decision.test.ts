// The decision on a proof of standing, and how long its answer is kept. No ledger runs here.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { type Validator, ValidatorSet } from "../src/chain/set.js";
import { DoubtedSetError, decide, type Proof, type Question } from "../src/light/standing.js";
import { Inquiry } from "../src/standing/inquiry.js";

interface Vector {
  name: string;
  question: Question;
  proof: Proof | null;
  signers: Validator[] | null;
  next: Validator[] | null;
  standing: { state: string };
  doubt: string;
}

const vectors: Vector[] = JSON.parse(
  readFileSync(new URL("../../../light/testdata/standing.json", import.meta.url), "utf8"),
);

for (const { name, question, proof, signers, next, standing, doubt } of vectors) {
  test(`as in Go: ${name}`, () => {
    const whole = proof && {
      block: { ...proof.block, signers: new ValidatorSet(signers ?? []) },
      next: next ? new ValidatorSet(next) : undefined,
      trail: proof.trail ?? [],
      whereabouts: proof.whereabouts ?? [],
    };
    const decision = () => decide({ ...question, liable: question.liable ?? [] }, whole ?? undefined);
    if (standing.state) assert.deepEqual({ successor: 0, ...decision() }, standing);
    else assert.throws(decision, (error) => (error instanceof DoubtedSetError ? error.set : "") === doubt);
  });
}

/** Returns an inquiry whose answer counts its proofs, and the two clocks. */
function counting(t: TestContext, proofMs = 0) {
  const clocks = { steady: 0, wall: 0 };
  t.mock.method(performance, "now", () => clocks.steady);
  t.mock.method(Date, "now", () => clocks.wall);
  let proofs = 0;
  const inquiry = new Inquiry(async () => {
    clocks.steady += proofMs;
    return ++proofs;
  });
  return { inquiry, clocks };
}

test("callers share a proof, and it is renewed before it runs out", async (t) => {
  const { inquiry, clocks } = counting(t);
  assert.deepEqual(await Promise.all([inquiry.recent(), inquiry.recent()]), [1, 1]);
  clocks.steady += 3000;
  assert.deepEqual([await inquiry.recent(), await inquiry.recent()], [1, 2]);
});

test("neither a clock that is set back nor a machine's sleep keeps an answer alive", async (t) => {
  const { inquiry, clocks } = counting(t);
  await inquiry.recent();
  Object.assign(clocks, { steady: 6000, wall: -60_000 });
  assert.equal(await inquiry.recent(), 2);
  clocks.wall += 6000;
  assert.equal(await inquiry.recent(), 3);
});

test("a proof that took two slow blocks is still used again", async (t) => {
  const { inquiry } = counting(t, 20_000);
  assert.deepEqual([await inquiry.recent(), await inquiry.recent()], [1, 1]);
});
