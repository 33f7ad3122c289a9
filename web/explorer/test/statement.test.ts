// Balances from a node whose blocks go on between its answers. No ledger runs here.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { EventSchema, type QueryRequest, type StreamEventsRequest } from "@harbor/client/api";
import type { Ledger } from "../src/data/network.js";
import type { Call } from "../src/data/poll.js";
import { readStatement } from "../src/data/statement.js";

/** The account starts with 1,000 of the ledger's own currency. Each block pays it 1 of that, and 10 of asset 7. */
function node(id: number, heights: { first: number; status: number; balance: number; assets: number; events: number }) {
  const paid = (height: number, index: number, kind: string, amount: bigint) => ({
    cursor: { height, index },
    event: create(EventSchema, { kind, amount, to: "me", subject: "7" }),
  });
  const service = {
    getStatus: async () => ({ firstHeight: heights.first, height: heights.status }),
    query: async ({ name }: QueryRequest) =>
      name === "balance"
        ? { height: heights.balance, answerJson: String(1000 + heights.balance) }
        : { height: heights.assets, answerJson: `{"holdings":[{"asset":7,"amount":${10 * heights.assets}}]}` },
    *streamEvents({ after }: StreamEventsRequest) {
      for (let height = Number(after?.height); height <= heights.events; height++) {
        assert.ok(height >= heights.first, "that block is pruned");
        const events = [paid(height, 1, "transfer", 1n), paid(height, 2, "asset:moved", 10n)];
        yield {
          events: events.slice(height === Number(after?.height) ? after?.index : 0),
          cursor: { height: height + 1, index: 0 },
        };
      }
    },
  };
  const [ledger, call] = [{ id, currency: id, service }, { signal: new AbortController().signal }];
  return (cursor?: string) => readStatement(ledger as unknown as Ledger, "me", cursor, call as Call);
}

const endsOf = ({ sums }: Awaited<ReturnType<typeof readStatement>>) =>
  sums?.map(({ opening, closing }) => `${opening} to ${closing}`);

test("each currency is counted back from the block of its own answer", async () => {
  const read = node(1, { first: 11, status: 20, balance: 22, assets: 25, events: 30 });
  assert.deepEqual(endsOf(await read()), ["1010 to 1020", "100 to 200"]);
  assert.deepEqual(endsOf(await read("15-2")), ["1010 to 1015", "100 to 140"]);
});

test("a page whose balances cannot be worked out has its rows, and says so", async () => {
  const farBack = await node(2, { first: 1, status: 9000, balance: 9000, assets: 9000, events: 9000 })("5-0");
  assert.match(farBack.problem ?? "", /too far back/);
  const cutShort = await node(3, { first: 1, status: 4, balance: 9, assets: 9, events: 6 })();
  assert.match(cutShort.problem ?? "", /ended too soon/);
  for (const { sums, lines } of [farBack, cutShort]) {
    assert.equal(sums, undefined);
    assert.deepEqual(
      lines.map(({ change, balance }) => [change, balance]),
      Array.from({ length: 8 }, (_, index) => [index % 2 ? 10n : 1n, undefined]),
    );
  }
});
