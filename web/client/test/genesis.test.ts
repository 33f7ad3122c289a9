import assert from "node:assert/strict";
import { test } from "node:test";
import { Code, ConnectError } from "@connectrpc/connect";
import type { Domain } from "../src/chain/header.js";
import type { Attempt } from "../src/nodes/nodes.js";
import { History } from "../src/verify/history.js";
import type { Trust } from "../src/verify/trust.js";

test("a genesis is proven by the chain of headers if a node has not fetched the first block", async () => {
  const absent = new ConnectError("this node has not fetched block 1 yet", Code.Unavailable);
  const service = { getGenesis: async () => ({ genesis: {} }), getHeader: () => Promise.reject(absent) };
  let isAsked = false;
  const linkedHash = async () => {
    isAsked = true;
    throw new Error("it lacks the headers too");
  };
  const history = new History({ ledger_id: 1 } as Domain, { linkedHash } as unknown as Trust);
  await assert.rejects(history.genesis({ service } as unknown as Attempt), absent);
  assert.ok(isAsked);
});
