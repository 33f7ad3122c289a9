// The explorer as a node serves it, in a real Chromium.
// The tests tell one story, in order. Each leaves its pictures in screenshots/.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { build } from "esbuild";
import type { Page } from "playwright-core";
import { Devnet, eventually } from "../../client/test/devnet.js";
import { Visitor } from "./chromium.js";
import { enlarge } from "./enlarge.js";

const devnet = new Devnet();
const memo = `<img src="x" onerror="document.title='run'"> & <b>bold</b>`;
const requested: URL[] = [];
let visitor: Visitor;
let page: Page;
let alice: string;

before(async () => {
  await devnet.run(
    "harbor devnet up --detach --accounts 200 --set trust_period=10s --set maturity_period=10s --set unbonding_period=20s",
  );
  alice = (await devnet.run<{ address: string }>("harbor keys show alice")).address;
  // A consumer's node has to find the provider's, which is the harder way round.
  visitor = await Visitor.of(await devnet.api("v0", "quill"));
  page = visitor.page;
  page.on("request", (request) => requested.push(new URL(request.url())));
  await page.reload();
});

after(async () => {
  await devnet.remove();
  await visitor?.leave();
});

const go = (name: string) => page.getByRole("navigation").getByRole("link", { name }).click();

test("the front page shows every ledger live, under load", async () => {
  const load = devnet.run("harbor-lab load --rate 40 --duration 8s");
  await page.getByText("4 of 4", { exact: true }).waitFor();
  await visitor.row("Ledgers", "quill").locator(".rate", { hasText: /[1-9]/ }).waitFor();
  const height = visitor.row("Ledgers", "tessel").getByRole("cell").nth(2);
  const first = await height.innerText();
  await eventually("the height rises", async () => (await height.innerText()) !== first);
  await visitor
    .card("Attendance")
    .getByRole("link", { name: /^v3 on brightwater: [1-9]/ })
    .waitFor();
  await visitor.card("Stake").getByText("2 validators could stop every ledger").waitFor();
  await load;
  await visitor.photograph("front");
});

test("a payment is found by its id, shows its memo as text, and leads to its block and account", async () => {
  const { id, height } = await devnet.run<{ id: string; height: number }>(
    "harbor pay --ledger tessel --from alice --to bob --amount 12345 --memo",
    memo,
  );
  await visitor.search(id);
  await visitor.card("Summary").getByText(memo, { exact: true }).waitFor();
  assert.equal(await page.locator("main img, main b").count(), 0);
  await visitor.row("Events", "12,345").waitFor();
  await visitor.photograph("transaction");

  await visitor
    .card("Summary")
    .getByRole("link", { name: String(height), exact: true })
    .click();
  await visitor
    .card("Header")
    .getByText(/of 4 validators/)
    .waitFor();
  await visitor.photograph("block");
  await visitor.row("Transactions", id.slice(-10)).getByTitle(alice).click();
  await visitor.row("Balances", "tessel").getByText("999,987,655").waitFor();
  await page.getByRole("button", { name: "tessel" }).click();
  await visitor.row("Activity on tessel", "12,345").waitFor();
  await visitor.photograph("account");
});

test("the client library signs, sends and verifies in the browser too", async () => {
  const contents = `
    import { Client, Key, pay } from "@harbor/client";
    globalThis.outcome = (async () => {
      const key = new Key("${devnet.read("keys", "bob.key")}");
      const quill = await new Client(${devnet.read("profile.json")}).ledger("quill");
      return (await quill.send(await quill.sign(key, { operations: [pay("${alice}", 1)] }))).status;
    })();`;
  const { outputFiles } = await build({ stdin: { contents, resolveDir: "." }, bundle: true, write: false });
  const other = await visitor.browser.newPage();
  await other.goto(`${await devnet.api("v1", "provider")}/healthz`);
  assert.equal(await other.evaluate(`${outputFiles[0]?.text}; globalThis.outcome`), "succeeded");
  await other.close();
});

test("a ledger's page lists its operations, and runs a query by name", async () => {
  await visitor.open("ledger/tessel");
  await visitor.row("Operations", '{"item": uint64, "price": uint64}').waitFor();
  await visitor.card("Queries").getByRole("button", { name: "balance", exact: true }).click();
  const ask = async (request: object) => {
    await page.getByLabel("Request in JSON").fill(JSON.stringify(request));
    await page.keyboard.press("Enter");
  };
  await ask({ acount: alice });
  await visitor.notice('field "acount": there is no such field').waitFor();
  await ask({ account: alice });
  await visitor.card("Queries").getByText("999987655", { exact: true }).waitFor();
  await page.reload();
  await visitor.card("Queries").getByText("999987655", { exact: true }).waitFor();
});

test("search opens names and heights, and says when nothing matches", async () => {
  for (const [text, name] of [
    ["v2", "v2"],
    ["Quill 2", "Block 2"],
    [alice, "Account"],
    ["bright", "brightwater"],
  ] as const) {
    await visitor.search(text);
    await page.getByRole("heading", { name, exact: true }).waitFor();
  }
  await visitor.card("Newest blocks").waitFor();
  await visitor.photograph("ledger");
  await visitor.search("<b>nobody</b>");
  await page.getByText("Nothing matches").waitFor();
  await visitor.search("quill 99999999");
  await page.getByText("Not available").waitFor();
});

test("a consumer without relays shows as halted, and as what the horizon and a withdrawal wait for", async () => {
  await devnet.run("harbor-lab fault relay-stop --ledger tessel");
  await devnet.run("harbor stake undelegate --from v1 --validator v1 --amount 4321");
  await go("Withdrawals");
  await visitor.row("Waiting", "4,321").getByText("tessel to acknowledge it").waitFor();
  await visitor.photograph("withdrawals");
  await go("Network");
  await visitor.row("Ledgers", /tessel.*halted.*update.*ran out/).waitFor();
  await page.getByText("held by tessel").waitFor();
  await visitor.photograph("halted");
  await devnet.run("harbor-lab fault relay-start --ledger tessel");
  await visitor.row("Ledgers", /tessel.*running/).waitFor();
});

test("a double-sign shows as a penalty with its sum and both votes, and as a ban", async () => {
  await devnet.run("harbor-lab fault double-sign --validator v2 --ledger quill");
  await go("Penalties");
  const penalty = visitor.card("Penalty 1: double sign");
  await penalty.getByText("settled").waitFor();
  const [stake = 0, fraction, amount] = (await penalty.locator(".sum strong").allInnerTexts()).map((text) =>
    Number(text.replace(/\D/g, "")),
  );
  assert.ok(stake >= 1_000_000);
  assert.deepEqual([fraction, amount], [5, Math.floor(stake / 20)]);
  assert.equal(new Set(await penalty.locator("code.bad").allInnerTexts()).size, 2);
  await visitor.photograph("penalties");

  await penalty.getByRole("link", { name: "v2", exact: true }).click();
  await visitor.row("On every ledger", /quill.*not in the set/).waitFor();
  await visitor.photograph("validator");
  await go("Validators");
  await visitor.row(/^Power/, /v2.*banned/).waitFor();
  await visitor.photograph("validators");
});

test("150 validators on 13 ledgers fit, and can be filtered", async () => {
  const restore = await enlarge(page, await devnet.api("v0", "provider"));
  await go("Network");
  await page.reload();
  await page.getByText("13 of 13", { exact: true }).waitFor();
  await eventually("every cell is drawn", async () => (await page.locator(".heat .cells a").count()) === 150 * 13);
  await visitor.photograph("full-size-front");
  await go("Validators");
  await visitor.row(/^Power/, /validator-149.*100%/).waitFor();
  await visitor.photograph("full-size-validators");
  await page.getByLabel("Filter validators").fill("-14");
  await eventually(
    "only the matches are left",
    async () =>
      (await visitor
        .card(/^Power/)
        .locator("tbody tr")
        .count()) === 11,
  );
  await page.reload();
  await visitor.row(/^Power/, "validator-149").waitFor();
  assert.equal(
    await visitor
      .card(/^Power/)
      .locator("tbody tr")
      .count(),
    11,
  );
  assert.equal(await page.getByLabel("Filter validators").inputValue(), "-14");
  await restore();
});

test("a node that is down is named, and the others stay live", async () => {
  await go("Network");
  await devnet.run("harbor-lab fault kill --validator v0 --ledger brightwater");
  await page.getByText("No word from this host's node of brightwater").waitFor();
  await visitor.row("Ledgers", /brightwater.*unreachable/).waitFor();
  await visitor.photograph("unreachable");

  await devnet.run("harbor-lab fault kill --validator v0 --ledger provider");
  await page.reload();
  await page.getByText("No word from this host's node of provider").waitFor();
  await visitor.row("Ledgers", "quill").getByRole("link", { name: /^\d+$/ }).waitFor();
  await devnet.run("harbor-lab fault restart --validator v0");
  await page.getByText("4 of 4", { exact: true }).waitFor();
});

test("all along, the page asked no other host", () => {
  assert.deepEqual([...new Set(requested.map(({ hostname }) => hostname))], ["127.0.0.1"]);
});
