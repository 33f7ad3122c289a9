// A ledger retires, and another takes over its funds and its name. The tests tell that story, in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Key } from "@harbor/client";
import { QueryResponseSchema } from "@harbor/client/api";
import { Devnet } from "../../client/test/devnet.js";
import { Visitor } from "./chromium.js";
import { changed, forPortsOwnLedger } from "./enlarge.js";

const devnet = new Devnet();
const payee = Key.generate().address;
let visitor: Visitor;
let payment: string;

before(async () => {
  await devnet.run(
    "harbor devnet up --detach --accounts 0 --consumers 2 --set trust_period=10s --set maturity_period=10s --set unbonding_period=20s",
  );
  visitor = await Visitor.of(await devnet.api("v0", "provider"));
  await devnet.run(
    `harbor transfer send --ledger quill --to-ledger tessel --from alice --to ${payee} --amount 25 --wait`,
  );
  ({ id: payment } = await devnet.run<{ id: string }>(
    `harbor pay --ledger tessel --from alice --to ${payee} --amount 4321`,
  ));
});

after(async () => {
  await devnet.remove();
  await visitor?.leave();
});

test("an account's funds on a retired ledger stay on its page, and are called frozen", async () => {
  await visitor.open(`account/${payee}`);
  await devnet.retire("tessel");
  await visitor.page.reload();
  await visitor.row("Balances", /tessel.*retired.*4,321/).waitFor();
  await visitor.row("Other ledgers' currencies", /tessel.*retired.*quill.*25/).waitFor();
  await visitor.card("Balances").getByText("frozen until another ledger takes it over").waitFor();
  await visitor.page.getByRole("button", { name: "tessel" }).click();
  await visitor.row("Activity on tessel", "4,321").waitFor();
  await visitor.photograph("retired");
});

test("a retired ledger's transactions and blocks are found", async () => {
  await visitor.search(payment);
  await visitor.heading("Transaction").waitFor();
  await visitor.search("2");
  await visitor.card("Matches").getByRole("link", { name: "2 of tessel" }).waitFor();
});

test("a retired ledger is read by its id after a newer one has taken its slot", async () => {
  const asked = new Set<string | undefined>();
  const tessel = await devnet.api("v0", "tessel");
  await visitor.page.route("**/Query", async (route) => {
    const isInvented = route.request().headers().accept?.endsWith("ledger=40");
    const response = await route.fetch(isInvented ? forPortsOwnLedger(route) : {});
    const body = changed(QueryResponseSchema, await response.body(), (answer) => {
      if (route.request().postDataBuffer()?.includes('"ledger_id":40'))
        Object.assign(answer, { failure: "", answerJson: '{"currency": 40}' });
      const page = JSON.parse(answer.answerJson || "{}");
      if (!page?.ledgers) return;
      page.ledgers.push({ ...page.ledgers[1], id: 40, name: "lodger", slot: 2 });
      answer.answerJson = JSON.stringify(page);
    });
    return route.fulfill({ response, body });
  });
  await visitor.page.route(`${tessel}/*/GetTransaction`, (route) => {
    asked.add(route.request().headers().accept);
    return route.continue();
  });
  try {
    await visitor.open("");
    await visitor.page.reload();
    await visitor.row("Ledgers", "lodger").waitFor();
    await visitor.open(`ledger/2/tx/${payment}`);
    await visitor.card("Operations").waitFor();
    assert.ok(asked.has("*/*; ledger=2"));
  } finally {
    await visitor.page.unrouteAll({ behavior: "ignoreErrors" });
    await visitor.open("");
    await visitor.page.reload();
  }
});

test("a launch that nobody has approved does not take the name's links", async () => {
  await devnet.proposeSuccessor("tessel");
  await visitor.open("");
  await visitor.row("Ledgers", /tessel \(ledger 3\).*launching/).waitFor();
  await visitor.open("ledger/tessel");
  await visitor.page.waitForURL(/#\/ledger\/2$/);
  await visitor.notice("No ledger has taken it over").waitFor();
  await visitor.card("Standing").getByText("decided by its validators' closings").waitFor();
});

test("after the takeover funds count once, each ledger names the other, and an old link finds its payment", async () => {
  await devnet.approveSuccessor("tessel");
  await visitor.card("Standing").locator("div", { hasText: "Taken over by" }).getByRole("link").click();
  await visitor.card("Standing").locator("div", { hasText: "Took over" }).getByText("tessel (ledger 2)").waitFor();
  await visitor.card("Newest blocks").locator("tbody tr").first().waitFor();
  await visitor.photograph("successor");

  await visitor.open(`account/${payee}`);
  await visitor.card("Balances").getByText("What was held on tessel (ledger 2) is now on tessel.").waitFor();
  await visitor.row("Balances", "4,321").waitFor();
  assert.deepEqual((await visitor.amountsIn("Balances")).filter(Boolean), [4321]);
  assert.deepEqual(await visitor.amountsIn("Other ledgers' currencies"), [25]);

  await visitor.open(`ledger/tessel/tx/${payment}`);
  await visitor.page.locator(".heading").getByText("succeeded").waitFor();
  assert.match(visitor.page.url(), /#\/ledger\/2\/tx\//);
  await visitor.open("ledger/tessel/block/2");
  await visitor.heading("Which tessel?").waitFor();
});

test("a payment in a block past the handover, or past a recorded end, is called undone", async () => {
  const queries = "**/Query";
  for (const answerJson of ['{"successor":{"handover_height":1}}', '{"end":{"height":1,"by":"vote"}}']) {
    await visitor.open("");
    await visitor.page.route(queries, (route) => {
      if (!route.request().postDataBuffer()?.includes("lineage")) return route.fallback();
      const body = Buffer.from(toBinary(QueryResponseSchema, create(QueryResponseSchema, { answerJson })));
      return route.fulfill({ body, contentType: "application/proto", headers: { "Access-Control-Allow-Origin": "*" } });
    });
    await visitor.open(`ledger/2/tx/${payment}`);
    await visitor.page.locator(".heading").getByText("undone").waitFor();
    await visitor.page.unroute(queries);
  }
});

test("a success on a retired ledger is unchecked until the provider has said what its successor kept", async () => {
  const queries = "**/Query";
  const heading = visitor.page.locator(".heading");
  await visitor.open("ledger/2");
  await visitor.card("Standing").getByText("Taken over by").waitFor();
  await visitor.page.route(queries, (route) =>
    route.request().postDataBuffer()?.includes("lineage") ? route.abort() : route.fallback(),
  );
  await visitor.open(`ledger/2/tx/${payment}`);
  await heading.getByText(/unchecked|succeeded/).waitFor();
  assert.equal(await heading.getByText("succeeded").count(), 0);
  await visitor.page.unroute(queries);
  await heading.getByText("succeeded").waitFor();

  // The retired ledger's own page cannot even know of a successor while the provider is silent.
  const retiredNode = new URL(visitor.origin);
  retiredNode.port = String(Number(retiredNode.port) + 2);
  const everyCall = `${new URL(visitor.origin).origin}/**`;
  await visitor.page.route(everyCall, (route) => route.abort());
  await visitor.page.goto(`${retiredNode.origin}/#/ledger/2/tx/${payment}`);
  await heading.getByText("unchecked").waitFor();
  await visitor.page.unroute(everyCall);
  await heading.getByText("succeeded").waitFor();
});

test("a payment past a ledger's end is undone on its block's page and in its payee's activity", async () => {
  const answerJson = JSON.stringify({ end: { height: 1, by: "vote" } });
  const body = Buffer.from(toBinary(QueryResponseSchema, create(QueryResponseSchema, { answerJson })));
  await visitor.page.route("**/Query", (route) =>
    route.request().postDataBuffer()?.includes("lineage")
      ? route.fulfill({ body, contentType: "application/proto" })
      : route.fallback(),
  );
  await visitor.open(`account/${payee}?ledger=2`);
  await visitor
    .row(/^Activity/, /4,321.*undone/)
    .locator('[data-head="Block"] a')
    .click();
  await visitor.row("Transactions", /undone.*4,321/).waitFor();
  await visitor.page.unroute("**/Query");
});

test("without the retired ledger's node, an old link says that it cannot tell", async () => {
  const retiredNode = new URL(visitor.origin);
  retiredNode.port = String(Number(retiredNode.port) + 2);
  await visitor.page.route(`${retiredNode.origin}/**`, (route) => route.abort());
  await visitor.open(`ledger/tessel/tx/${payment}`);
  await visitor.row("Ledgers of that name", /ledger 2.*may be saved here/).waitFor();
  assert.equal(await visitor.page.getByText("expired").count(), 0);
});
