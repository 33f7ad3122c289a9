import assert from "node:assert/strict";
import { test } from "node:test";
import { readActivity } from "../src/data/activity.js";
import type { Ledger } from "../src/data/network.js";
import type { Call } from "../src/data/poll.js";

/** Reads from a node that holds some blocks, none of which has an event. */
function read(firstHeight: bigint, height: bigint, cursor?: string) {
  const service = {
    getStatus: async () => ({ firstHeight, height }),
    streamEvents: () => [{ events: [], cursor: { height: height + 1n, index: 0 } }],
  };
  return readActivity({ service } as unknown as Ledger, "", cursor, { signal: new AbortController().signal } as Call);
}

test("a page of activity speaks only of blocks that the node holds", async () => {
  await assert.rejects(read(31n, 60n, "20-0"), /lacks the blocks before 31/);
  await assert.rejects(read(31n, 60n, "31-0"), /lacks the blocks before 31/);
  await assert.rejects(read(1n, 60n, "900-0"), /has no block 899 yet/);
  await assert.rejects(read(0n, 0n), /has no block 1 yet/);
  const [at40, at61] = [40, 61].map((height) => ({ height, index: 0 }));
  assert.deepEqual(await read(31n, 60n, "40-0"), { entries: [], from: 31, to: 39, end: at40, older: "31-0" });
  assert.deepEqual(await read(1n, 60n), { entries: [], from: 1, to: 60, end: at61, older: undefined });
});
