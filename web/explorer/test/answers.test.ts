// Pages whose answers can be checked against what was done: each event once, each search true, each sum right.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Client, Key, pay, stake } from "@harbor/client";
import type { Browser, Page } from "playwright-core";
import { Devnet, eventually } from "../../client/test/devnet.js";
import { launchChromium, search } from "./chromium.js";

const feePool = "hb1lxgctd6x6zqg4jda4q6g2r844wsetzz0v0e4sz";
const devnet = new Devnet();
let browser: Browser;
let page: Page;
let origin: string;

before(async () => {
  await devnet.run(
    "harbor devnet up --detach --accounts 0 --set trust_period=10s --set maturity_period=10s --set unbonding_period=20s",
  );
  browser = await launchChromium();
  page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  origin = await devnet.api("v0", "provider");
  await page.goto(origin);
});

after(async () => {
  await browser?.close();
  await devnet.remove();
});

const card = (name: string) => page.getByRole("region", { name, exact: true });
const heading = (name: string) => page.getByRole("heading", { name, exact: true });

/** Returns the amounts in a card's table, once it has rows. */
async function amountsIn(name: string): Promise<number[]> {
  await card(name).locator("tbody tr").first().waitFor();
  const cells = await card(name).locator("td.number").allInnerTexts();
  return cells.filter(Boolean).map((text) => Number(text.replaceAll(",", "")));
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
  await page.goto(`${origin}/#/account/${payee}`);
  await page.getByRole("button", { name: "quill" }).click();
  const shown: number[] = [];
  const older = card("Activity on quill").getByRole("button", { name: "Older" });
  for (;;) {
    const amounts = await amountsIn("Activity on quill");
    shown.push(...amounts);
    if (await older.isDisabled()) break;
    await older.click();
    await eventually("the page turns", async () => String(await amountsIn("Activity on quill")) !== String(amounts));
  }
  assert.deepEqual(
    shown.sort((a, b) => a - b),
    Array.from({ length: count }, (_, index) => index + 1),
  );
});

test("a transfer is followed to its delivery, and its funds are shown apart from the ledger's own", async () => {
  const payee = Key.generate().address;
  const { id } = await devnet.run<{ id: string }>(
    `harbor transfer send --ledger quill --to-ledger brightwater --from alice --to ${payee} --amount 25`,
  );
  await search(page, id);
  await card("Transfer 1").getByText("delivered").waitFor();
  await page.goto(`${origin}/#/account/${payee}`);
  assert.deepEqual(await amountsIn("Other ledgers' currencies"), [25]);
  assert.ok((await amountsIn("Balances")).every((amount) => amount === 0));
});

test("a search that is repeated finds what has been saved since", async () => {
  const signed = await devnet.run<{ id: string }>(
    "harbor pay --ledger quill --from alice --to bob --amount 7 --sign-only",
  );
  const file = join(devnet.home, "signed.json");
  writeFileSync(file, JSON.stringify(signed));
  await search(page, signed.id);
  await page.getByText("Nothing matches").waitFor();
  await devnet.run("harbor tx send", file);
  await search(page, signed.id);
  await heading("Transaction").waitFor();
});

test("a retired ledger's transactions and blocks are found", async () => {
  const { id } = await devnet.run<{ id: string }>("harbor pay --ledger tessel --from alice --to bob --amount 7");
  for (const voter of ["v0", "v1", "v2"]) await devnet.run(`harbor consumer retire tessel --from ${voter}`);
  // The ledger's own node calls it retired sooner than the provider, whose word decides what is searched.
  const provider = await new Client(JSON.parse(devnet.read("profile.json"))).ledger("provider");
  await eventually("the provider has retired it", async () => {
    const { ledgers } = await provider.queryUnverified<{ ledgers: { state: string }[] }>("ledgers");
    return ledgers.some(({ state }) => state === "retired");
  });
  await page.reload();
  await search(page, id);
  await heading("Transaction").waitFor();
  await search(page, "2");
  await card("Matches").getByRole("link", { name: "2 of tessel" }).waitFor();
});

test("the rows of a slash add up to the loss, in its block and in its holder's activity", async () => {
  await devnet.run("harbor-lab fault double-sign --validator v3 --ledger quill");
  await page.goto(`${origin}/#/penalties`);
  await card("Penalty 1: double sign").getByText("settled").waitFor();
  const { operator, penalties } = await devnet.run<{
    operator: string;
    penalties: { burned: number; slash_height: number }[];
  }>("harbor validator show v3");
  const total = async (name: string) => (await amountsIn(name)).reduce((a, b) => a + b, 0);
  await page.goto(`${origin}/#/account/${operator}`);
  assert.equal(await total("Activity on provider"), penalties[0]?.burned);
  await page.goto(`${origin}/#/ledger/provider/block/${penalties[0]?.slash_height}`);
  const rows = await card("The block's own events").innerText();
  assert.equal(await total("The block's own events"), penalties[0]?.burned, rows);
});

test("an account's page shows the rewards that its claim then pays, and a validator's its commission", async () => {
  const provider = await new Client(JSON.parse(devnet.read("profile.json"))).ledger("provider");
  await devnet.run("harbor validator update v1 --commission 12%");
  await devnet.run("harbor stake delegate --from carol --validator v1 --amount 1000000");
  await devnet.run(`harbor pay --ledger provider --from alice --to ${feePool} --amount 100000`);
  const carol = new Key(devnet.read("keys", "carol.key"));
  await page.goto(`${origin}/#/account/${carol.address}`);
  const shown = await amountsIn("Rewards");
  const { events } = await provider.send(await provider.sign(carol, { operations: [stake.claim()] }));
  assert.deepEqual(
    events.filter(({ kind }) => kind === "claim").map(({ amount }) => amount),
    shown,
  );
  await page.goto(`${origin}/#/validator/v1`);
  await card("Record").getByText("10%, rising to 12%").waitFor();
});
