// Pages whose answers can be checked against what was done: each event once, each search true, each sum right.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { assets, Client, issuer, items, Key, type Operation, pay, stake } from "@harbor/client";
import { GetStatusResponseSchema, GetTransactionResponseSchema, QueryResponseSchema } from "@harbor/client/api";
import type { Page } from "playwright-core";
import { Devnet, eventually } from "../../client/test/devnet.js";
import { Visitor } from "./chromium.js";
import { changed } from "./enlarge.js";

const feePool = "hb1lxgctd6x6zqg4jda4q6g2r844wsetzz0v0e4sz";
const devnet = new Devnet();
let visitor: Visitor;
let page: Page;

before(async () => {
  await devnet.run(
    "harbor devnet up --detach --accounts 0 --set trust_period=10s --set maturity_period=10s --set unbonding_period=20s",
  );
  visitor = await Visitor.of(await devnet.api("v0", "provider"));
  page = visitor.page;
});

after(async () => {
  await devnet.remove();
  await visitor?.leave();
});

const keyOf = (name: string) => new Key(devnet.read("keys", `${name}.key`));
const focused = () => page.evaluate(() => document.activeElement?.textContent);

/** Saves one transaction. */
async function save(ledgerName: string, sender: string | Key, ...operations: Operation[]) {
  const ledger = await new Client(JSON.parse(devnet.read("profile.json"))).ledger(ledgerName);
  const receipt = await ledger.send(await ledger.sign(sender instanceof Key ? sender : keyOf(sender), { operations }));
  assert.equal(receipt.status, "succeeded", receipt.failure);
  return receipt;
}

test("activity pages show every payment once, also when a page ends inside a block", async () => {
  const quill = await new Client(JSON.parse(devnet.read("profile.json"))).ledger("quill");
  const [alice, payee] = [new Key(devnet.read("keys", "alice.key")), Key.generate().address];
  let count = 0;
  // Bursts of 30, 80 and 20 payments, ten to a transaction.
  for (const transactions of [3, 8, 2]) {
    const drafts = Array.from({ length: transactions }, () => ({
      operations: Array.from({ length: 10 }, () => pay(payee, ++count)),
    }));
    await Promise.all(drafts.map(async (draft) => quill.send(await quill.sign(alice, draft))));
  }
  await visitor.open(`account/${payee}`);
  await page.getByRole("button", { name: "quill" }).click();
  const pages: number[][] = [];
  const older = visitor.card("Activity on quill").getByRole("button", { name: "Older" });
  for (;;) {
    const amounts = await visitor.amountsIn("Activity on quill");
    pages.push(amounts);
    if (await older.isDisabled()) break;
    await older.press("Enter");
    await eventually(
      "the page turns",
      async () => String(await visitor.amountsIn("Activity on quill")) !== String(amounts),
    );
    assert.equal(await focused(), "Older");
  }
  assert.deepEqual(
    pages.flat().sort((a, b) => a - b),
    Array.from({ length: count }, (_, index) => index + 1),
  );

  const shows = (number: number) =>
    eventually(
      `page ${number} is back`,
      async () => String(await visitor.amountsIn("Activity on quill")) === String(pages[number]),
    );
  await page.reload();
  await shows(2);
  await page.goBack();
  await shows(1);
  await page.getByRole("button", { name: "Newer" }).click();
  await shows(0);

  await save("quill", "alice", pay(payee, 777));
  const oldestShown = pages[0]?.at(-1);
  pages[0] = [777, ...(pages[0] ?? []).slice(0, -1)];
  await shows(0);
  await older.click();
  await eventually(
    "the row that made room is on the next page",
    async () => (await visitor.amountsIn("Activity on quill"))[0] === oldestShown,
  );
});

test("stepping through blocks keeps the keyboard's focus", async () => {
  await visitor.open("ledger/1/block/1");
  await visitor.heading("Block 1").waitFor();
  await page.getByRole("link", { name: "Next" }).focus();
  for (const height of [2, 3]) {
    await page.keyboard.press("Enter");
    await visitor.heading(`Block ${height}`).waitFor();
  }
});

test("a validator's delegators refresh", async () => {
  await visitor.open("validator/v0");
  await visitor.amountsIn("Delegators");
  await save("provider", "bob", stake.delegate("v0", 4321));
  await visitor.row("Delegators", "4,321").waitFor();
  await visitor.open(`account/${keyOf("bob").address}`);
  await visitor
    .row("Activity on provider", /delegate.*v0.*4,321.*stake pool/)
    .getByRole("link", { name: "stake pool" })
    .click();
  await visitor.heading("stake pool").waitFor();
  await page.getByText("No key controls this account").waitFor();
});

test("an item is found by its number, and its page follows it from its minter to its end", async () => {
  const [item, bob] = [9_007_199_254_740_991, keyOf("bob").address];
  const { id } = await save(
    "tessel",
    "alice",
    items.mint(item, { attributes: { name: "<i>Sword</i>" } }),
    items.sell(item, 900_000_000),
  );
  await visitor.search(`item ${item}`);
  await visitor.row("Attributes", "<i>Sword</i>").waitFor();
  await visitor.card("Summary").getByText("900,000,000").waitFor();
  await visitor.photograph("item");
  await save("tessel", "bob", items.buy(item, 900_000_000));
  await visitor.card("Summary").getByText(bob).waitFor();

  await visitor.card("Summary").getByText(bob).click();
  await page.getByRole("button", { name: "tessel" }).click();
  assert.deepEqual(await visitor.amountsIn("Activity on tessel"), [-900_000_000]);
  await visitor.photograph("account-with-item");
  await visitor.onPhone(async () => {
    const sale = visitor.row("Activity on tessel", "item sold");
    await sale.getByRole("link", { name: /^…/ }).waitFor();
    await sale.getByRole("link", { name: `item ${item}` }).click();
    await visitor.heading(`Item ${item}`).waitFor();
  });

  await save("tessel", "bob", items.burn(item));
  await visitor.open(`ledger/tessel/tx/${id}`);
  await visitor
    .row("Events", "item minted")
    .getByRole("link", { name: `item ${item}` })
    .click();
  await page.getByText("was burned").waitFor();
});

test("a transfer that comes back is headed as returned", async () => {
  const { id } = await save(
    "quill",
    "alice",
    assets.send({ ledger: 99, to: keyOf("bob").address, asset: 1, amount: 31, memo: "order 8" }),
  );
  await visitor.open(`ledger/1/tx/${id}`);
  await visitor
    .card(/^Transfer/)
    .getByText("destination not running")
    .waitFor();
  await page.locator(".heading").getByText("returned").waitFor();
  assert.equal(await page.getByText("succeeded").count(), 0);
  assert.deepEqual(await visitor.amountsIn("Events"), [31]);
  await visitor.photograph("returned");
  await visitor.open(`account/${keyOf("alice").address}?ledger=1`);
  await visitor.row("Activity on quill", /transfer returned.*order 8.*destination not running.*31 quill/).waitFor();
});

test("a block's page does not call a transfer succeeded, since it may come back", async () => {
  const { height } = await save(
    "quill",
    "alice",
    assets.send({ ledger: 99, to: keyOf("bob").address, asset: 1, amount: 4321 }),
  );
  await visitor.open(`ledger/1/block/${height}`);
  const status = visitor.row("Transactions", "4,321").locator('[data-head="Status"]');
  await status.getByText(/^(sent|succeeded)$/).waitFor();
  assert.equal(await status.textContent(), "sent");
});

test("a shared account's keys stand apart, and a proposal's last officer is not called its signer", async () => {
  const keys = "--key alice --key bob --threshold 2";
  const { address } = await devnet.run<{ address: string }>(
    `harbor account create treasury ${keys} --ledger quill --from alice`,
  );
  await save("quill", "alice", pay(address, 1000));
  await devnet.run("harbor pay --ledger quill --from treasury --sign-with alice --to bob --amount 5 --propose");
  const { id } = await devnet.run<{ id: string }>(
    "harbor account approve 1 --ledger quill --from treasury --sign-with bob",
  );
  await visitor.open(`ledger/1/tx/${id}`);
  await page.getByText("Last approval by").waitFor();
  await page.getByText("Its earlier approvals are in the sender’s activity").waitFor();
  assert.equal(await page.getByText("Signed by").count(), 0);

  await visitor.open(`account/${address}?ledger=1`);
  await visitor.row("Activity on quill", "proposal made").waitFor();
  const officers = await visitor.row("Keys", "quill").locator(".beside").textContent();
  assert.match(officers ?? "", /^hb1\S+ hb1\S+ $/);
});

test("a transfer is followed to its delivery, and its funds are shown apart from the ledger's own", async () => {
  const payee = Key.generate().address;
  const { id } = await devnet.run<{ id: string }>(
    `harbor transfer send --ledger quill --to-ledger brightwater --from alice --to ${payee} --amount 25`,
  );
  await visitor.search(id);
  await visitor
    .card(/^Transfer/)
    .getByText("delivered")
    .waitFor();
  await visitor.open(`account/${payee}`);
  assert.deepEqual(await visitor.amountsIn("Other ledgers' currencies"), [25]);
  assert.ok((await visitor.amountsIn("Balances")).every((amount) => amount === 0));

  await page.getByRole("button", { name: "brightwater" }).click();
  assert.deepEqual(await visitor.amountsIn("Activity on brightwater"), [25]);
  await visitor
    .row("Activity on brightwater", /transfer arrived.*25 quill/)
    .getByRole("link", { name: /^\d+$/ })
    .click();
  const brought = await visitor.row("Brought by relays", "news of transfers").innerText();
  assert.doesNotMatch(brought, /update/);
});

test("an account's page does not pass over other ledgers' currencies that it could not read", async () => {
  await page.route(/\/Query$/, (route) =>
    route.request().postData()?.includes("harbor-assets") ? route.abort() : route.continue(),
  );
  try {
    await visitor.open(`account/${Key.generate().address}`);
    await visitor
      .card("Other ledgers' currencies")
      .getByText(/Not available on brightwater: the node cannot be reached/)
      .waitFor();
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }
});

test("a search that is repeated finds what has been saved since", async () => {
  const signed = await devnet.run<{ id: string }>(
    "harbor pay --ledger quill --from alice --to bob --amount 7 --sign-only",
  );
  const file = join(devnet.home, "signed.json");
  writeFileSync(file, JSON.stringify(signed));
  await visitor.search(signed.id);
  await page.getByText("Nothing matches").waitFor();
  await devnet.run("harbor tx send", file);
  await visitor.search(signed.id);
  await visitor.heading("Transaction").waitFor();
});

test("a search on a host that has pruned does not say that nothing matches", async () => {
  const { id } = await save("quill", "alice", pay(feePool, 1));
  await page.route(/\/(GetTransaction|GetStatus)$/, async (route) => {
    const response = await route.fetch();
    const body = route.request().url().endsWith("GetStatus")
      ? changed(GetStatusResponseSchema, await response.body(), (status) => Object.assign(status, { firstHeight: 9n }))
      : changed(GetTransactionResponseSchema, Buffer.of(), (answer) => Object.assign(answer, { status: "unknown" }));
    return route.fulfill({ response, body });
  });
  try {
    await visitor.search(id);
    await visitor.notice(/lacks the older blocks of .*quill/).waitFor();
    await page.getByText("no match in what could be searched").waitFor();
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }
});

test("a node that is catching up, and gives no count of updates, is not said to lack them all", async () => {
  await page.route(/\/GetStatus$/, async (route) => {
    const response = await route.fetch();
    const body = changed(GetStatusResponseSchema, await response.body(), (status) => {
      status.updates = status.ledgerId === 0 ? 77n : 0n;
      if (status.node) status.node.caughtUp = status.ledgerId === 0;
    });
    return route.fulfill({ response, body });
  });
  try {
    await visitor.open("ledger/quill");
    await page.reload();
    assert.match(await page.locator("dd", { hasText: "behind" }).innerText(), /^\d+ blocks?$/);
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }
});

test("a memo that has the form of an address is shown as it was written", async () => {
  const funds = { ledger: 0, to: keyOf("bob").address, asset: 1, amount: 1, memo: feePool };
  await visitor.open(`ledger/quill/tx/${(await save("quill", "alice", assets.send(funds))).id}`);
  assert.match(await page.locator(".arguments").innerText(), new RegExp(`memo\\s+${feePool}`));
});

test("the rows of a slash add up to the loss, in its block and in its holder's activity", async () => {
  const backer = Key.generate();
  await save("provider", "alice", pay(backer.address, 10_000));
  const { height } = await save("provider", backer, stake.delegate("v3", 10_000));
  const quill = await new Client(JSON.parse(devnet.read("profile.json"))).ledger("quill");
  await eventually("quill has the new stake", async () => (await quill.header()).header.provider_height >= height);
  await devnet.run("harbor-lab fault double-sign --validator v3 --ledger quill");
  await visitor.open("penalties");
  await visitor.card("Penalty 1: double sign").getByText("settled").waitFor();
  const { operator, penalties } = await devnet.run<{
    operator: string;
    penalties: { burned: number; slash_height: number }[];
  }>("harbor validator show v3");
  const total = async (name: string, except?: string) =>
    (await visitor.amountsIn(name, except)).reduce((a, b) => a + b, 0);
  await visitor.open(`account/${operator}`);
  // Stake is not in the balance, so its loss is a note with no amount.
  await visitor.row("Activity on provider", /charge: 50,000 in all/).waitFor();
  const charges = await visitor
    .card("Activity on provider")
    .getByText(/^charged \w+: /)
    .allInnerTexts();
  assert.deepEqual(charges, ["charged bond: 50,000"]);
  assert.equal(await total("Activity on provider"), 0);
  await visitor.open(`ledger/provider/block/${penalties[0]?.slash_height}`);
  const rows = await visitor.card("The block's own events").innerText();
  // The fees of an earlier test may reach the provider in that very block.
  assert.equal(await total("The block's own events", "transfer arrived"), penalties[0]?.burned, rows);

  // What the backer lost is on its page even when it has left, and the node has no block to show.
  await save("provider", backer, stake.undelegate("v3", 9500));
  await page.route("**/StreamEvents", (route) => route.abort());
  await visitor.open(`account/${backer.address}`);
  await visitor.row("Lost to penalties", /500.*v3 signed two conflicting votes on quill.*5%.*had 10,000/).waitFor();
  await page.unroute("**/StreamEvents");
  await visitor.row("Activity on provider", "undelegate").waitFor();
  await visitor.photograph("slashed");
});

test("an account's page shows the rewards that its claim then pays, and a validator's its commission", async () => {
  await devnet.run("harbor validator update v1 --commission 12%");
  await devnet.run("harbor stake delegate --from carol --validator v1 --amount 1000000");
  await devnet.run(`harbor pay --ledger provider --from alice --to ${feePool} --amount 100000`);
  const carol = new Key(devnet.read("keys", "carol.key"));
  await visitor.open(`account/${carol.address}`);
  const shown = await visitor.amountsIn("Rewards");
  const { id, events } = await save("provider", "carol", stake.claim());
  assert.deepEqual(
    events.filter(({ kind }) => kind === "claim").map(({ amount }) => amount),
    shown,
  );
  await visitor.open(`ledger/0/tx/${id}`);
  await visitor.row("Events", /claim.*\d provider.*fee pool/).waitFor();
  assert.equal(await visitor.card("Events").locator("tbody tr").filter({ hasNotText: /^fee/ }).count(), shown.length);
  await visitor.open("validator/v1");
  await visitor.card("Record").getByText("10%, rising to 12%").waitFor();
});

// No built-in application has a number so large, so these are put into the node's answers.
test("a builder's numbers past 2^53 are shown and asked for exactly", async () => {
  const argumentsJson = String.raw`{"serial":9007199254740993,"parts":[18446744073709551615,7],"note":"a \" 1"}`;
  const { id } = await save("tessel", "alice", pay(feePool, 1));
  await page.route(/\/(GetTransaction|Query)$/, async (route) => {
    const response = await route.fetch();
    const [asked, body] = [route.request().postData() ?? "", await response.body()];
    if (route.request().url().endsWith("Query")) {
      const echo = { failure: "", answerJson: /{"item":\d+}/.exec(asked)?.[0] };
      const echoed = changed(QueryResponseSchema, body, (answer) => echo.answerJson && Object.assign(answer, echo));
      return route.fulfill({ response, body: echoed });
    }
    const enlarged = changed(GetTransactionResponseSchema, body, ({ transaction }) => {
      for (const operation of transaction?.operations ?? []) operation.argumentsJson = argumentsJson;
    });
    return route.fulfill({ response, body: enlarged });
  });
  await visitor.open(`ledger/tessel/tx/${id}`);
  assert.equal(
    await page.locator(".arguments", { hasText: "serial" }).textContent(),
    'serial 9,007,199,254,740,993parts [18446744073709551615,7]note a " 1',
  );
  await visitor.open("ledger/tessel");
  await visitor.card("Queries").getByRole("button", { name: "item", exact: true }).click();
  await page.getByLabel("Request in JSON").fill('{"item":9007199254740993}');
  await page.keyboard.press("Enter");
  assert.equal(await visitor.card("Queries").locator("pre").textContent(), '{\n  "item": 9007199254740993\n}');
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a ledger's page shows its issued currency, and an account's shows a mint", async () => {
  await devnet.run("harbor consumer launch usd --app payments --from alice --issuer alice --symbol USD --decimals 2");
  const holder = Key.generate().address;
  await save("usd", "alice", issuer.mint(holder, 123_405), issuer.freeze(holder), issuer.allow(1));
  await visitor.open("ledger/usd");
  await visitor.card("Issued currency").getByText("123,405 (1,234.05 USD)").waitFor();
  await visitor.card("Issued currency").getByRole("link", { name: "quill" }).waitFor();
  await visitor.card("Issued currency").locator(`a[href*="${holder}"]`).click();
  await page.getByRole("button", { name: "usd" }).click();
  await visitor.card("Activity on usd").getByText("mint", { exact: true }).waitFor();
  await visitor.card("Activity on usd").getByText("account frozen").waitFor();
  await visitor.row("Balances", /usd.*1,234.05 USD.*frozen/).waitFor();
  await visitor.row("Activity on usd", /mint.*1,234.05 USD/).waitFor();
  await visitor.photograph("issued");
});

test("fee credit stands beside the balance, and is no row's amount", async () => {
  const { address } = Key.generate();
  await devnet.run(`harbor sponsor add --to ${address} --amount 20 --ledger quill --from alice`);
  await save("quill", "alice", pay(address, 100));
  await visitor.open(`account/${address}?ledger=1`);
  await visitor.row("Balances", /quill.*100.*20 of fee credit/).waitFor();
  await visitor.row("Activity on quill", "100").waitFor();
  assert.deepEqual(await visitor.amountsIn("Activity on quill"), [100]);
});

test("the card of keys names a ledger that it cannot read", async () => {
  const quill = `${await devnet.api("v0", "quill")}/**`;
  await page.route(quill, (route) => route.abort());
  try {
    await visitor.open(`account/${Key.generate().address}`);
    await visitor.card("Keys").getByText("Not available on quill").waitFor();
  } finally {
    await page.unroute(quill);
  }
});

test("behind a proxy that hides the host's name, the page calls that host's ports and no other host", async () => {
  const behind = await visitor.browser.newPage();
  behind.setDefaultTimeout(60_000);
  const named = visitor.origin.replace("127.0.0.1", "localhost");
  await behind.route(`${named}/`, async (route) =>
    route.fulfill({ response: await route.fetch({ url: visitor.origin }) }),
  );
  await behind.goto(named);
  await behind.getByRole("searchbox", { name: "Search" }).waitFor();
  await behind.route("**/probe", (route) => route.fulfill({ body: "" }));
  const mayCall = (origin: string) =>
    behind.evaluate((url) => fetch(url, { mode: "no-cors" }).then(Boolean, () => false), `${origin}/probe`);
  const quill = await devnet.api("v0", "quill");
  assert.deepEqual([await mayCall(quill.replace("127.0.0.1", "localhost")), await mayCall(quill)], [true, false]);
  await behind.close();
});

test("a ledger whose blocks have ended is retiring until the provider has retired it", async () => {
  await page.route("**/GetStatus", async (route) => {
    const response = await route.fetch();
    const body = changed(GetStatusResponseSchema, await response.body(), (status) => {
      if (status.ledgerId === 1) status.state = "retired";
    });
    return route.fulfill({ response, body });
  });
  try {
    await visitor.open("ledger/1");
    await page
      .locator(".heading")
      .getByText(/^retir/)
      .waitFor();
    assert.equal(
      await page
        .locator(".heading")
        .getByText(/^retir/)
        .innerText(),
      "retiring",
    );
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }
});
