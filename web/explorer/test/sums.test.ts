// An account's rows add up to its balance: in every built-in application and currency, and on every page.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { accounts, assets, Client, issuer, items, Key, loans, pay } from "@harbor/client";
import { connect, GetStatusResponseSchema, type Service } from "@harbor/client/api";
import { Devnet, eventually } from "../../client/test/devnet.js";
import { keylessAccounts } from "../src/data/keyless.js";
import { query, queryHoldings } from "../src/data/queries.js";
import { Visitor } from "./chromium.js";
import { changed } from "./enlarge.js";
import { doDrawnThings, doRareThings, feePool, ids, type Place, places, save, type World } from "./traffic.js";

const seed = process.env.RAPID_SEED ?? "1";
const devnet = new Devnet();
let visitor: Visitor;
let world: World;
let watched: string[];

/** Amounts by the name of their currency, without zeros. */
type Purse = Record<string, number>;

/** What each account held on each ledger before anything had moved there. */
const firstPurses = new Map<string, Purse>();

const added = (purse: Purse, currency: string, amount: number): Purse =>
  Object.fromEntries(Object.entries({ ...purse, [currency]: (purse[currency] ?? 0) + amount }).filter(([, n]) => n));

/** The nodes that the page reads. */
const nodes = {} as Record<Place, Service>;
const call = () => ({ signal: new AbortController().signal, timeoutMs: 60_000 });

async function purseOf(place: Place, account: string): Promise<Purse> {
  const own = added({}, place, await query(nodes[place], "balance", { account }, call()));
  const holdings = await queryHoldings(nodes[place], account, call());
  return holdings.reduce((purse, { asset, amount }) => added(purse, String(places[asset]), amount), own);
}

/** Whether the fees have left for the provider, and all that has left a ledger has arrived on another. */
async function haveTransfersEnded(): Promise<boolean> {
  for (const place of places.slice(1)) if (Object.keys(await purseOf(place, feePool)).length > 0) return false;
  let underWay: Purse = {};
  for (const place of places) {
    underWay = added(underWay, place, (await query(nodes[place], "harbor-currency", {}, call())).abroad);
    for (const account of watched)
      for (const { asset, amount } of await queryHoldings(nodes[place], account, call()))
        underWay = added(underWay, String(places[asset]), -amount);
  }
  return Object.keys(underWay).length === 0;
}

before(async () => {
  const periods = "--set trust_period=10s --set maturity_period=10s --set unbonding_period=20s";
  await devnet.run(`harbor devnet up --detach --accounts 0 --consumers 0 ${periods}`);
  const terms = "--from alice --fee 2 --state-price 3 --fund alice=1000000 --fund bob=1000000 --fund carol=1000000";
  await devnet.run(`harbor consumer launch usd --app payments --issuer alice --symbol USD --decimals 2 ${terms}`);
  await devnet.run(`harbor consumer launch game --app items --issuer alice --symbol G --decimals 1 ${terms}`);
  await devnet.run(`harbor consumer launch bank --app lending --interest-rate 90% ${terms}`);
  const client = new Client(JSON.parse(devnet.read("profile.json")));
  const ledgers = Object.fromEntries(await Promise.all(places.map(async (name) => [name, await client.ledger(name)])));
  const key = (name: string) => new Key(devnet.read("keys", `${name}.key`));
  world = { devnet, ledgers, alice: key("alice"), bob: key("bob"), carol: key("carol"), guest: Key.generate() };
  watched = [
    ...[world.alice, world.bob, world.carol, world.guest].map((user) => user.address),
    ...keylessAccounts.keys(),
  ];
  for (const place of places) {
    nodes[place] = connect(await devnet.api("v0", place));
    for (const account of watched) firstPurses.set(`${place} ${account}`, await purseOf(place, account));
  }
  await doRareThings(world);
  await doDrawnThings(world, seed);
  visitor = await Visitor.of(await devnet.api("v0", "provider"));
});

after(async () => {
  await devnet.remove();
  await visitor?.leave();
});

type Row = Record<string, string>;

/** One page of activity as a reader sees it, with its oldest row first. */
interface Sheet {
  rows: Row[];
  opening: Purse;
  closing: Purse;
  isOldest: boolean;
}

const figure = (text = "") => Number.parseInt(text.replaceAll(",", ""), 10);

async function readSheet(place: Place): Promise<Sheet> {
  const card = visitor.card(`Activity on ${place}`);
  await card.getByText(/^in blocks/).waitFor();
  await card.locator('[aria-busy="true"]').waitFor({ state: "detached" });
  // One look, since the page refreshes itself.
  const { tables, isOldest } = await card.evaluate((activity) => ({
    tables: [activity, document.querySelector('[aria-label^="Sums on"]')].map((box) =>
      [...(box?.querySelectorAll("tbody tr") ?? [])].map((row) =>
        Object.fromEntries([...row.querySelectorAll("td")].map((cell) => [cell.dataset.head, cell.textContent])),
      ),
    ) as Row[][],
    isOldest: activity.querySelector("button:last-child")?.ariaDisabled === "true",
  }));
  const [rows = [], sums = []] = tables;
  const purse = (head: string) =>
    sums.reduce<Purse>((all, row) => added(all, `${row.Currency}`, figure(row[head])), {});
  for (const row of sums)
    assert.equal(figure(row.Opening) + figure(row.In) + figure(row.Out), figure(row.Closing), JSON.stringify(row));
  return { rows: rows.toReversed(), opening: purse("Opening"), closing: purse("Closing"), isOldest };
}

/** Turns every page of an account's activity, and returns them with the oldest first. */
async function readSheets(place: Place, account: string): Promise<Sheet[]> {
  await visitor.open("penalties");
  await visitor.heading("Penalties").waitFor();
  await visitor.open(`account/${account}?ledger=${ids[place]}`);
  const sheets = [await readSheet(place)];
  while (!sheets[0]?.isOldest) {
    await visitor.card(`Activity on ${place}`).getByRole("button", { name: "Older" }).click();
    sheets.unshift(await readSheet(place));
  }
  return sheets;
}

/** Adds a row's amount, which ends in its currency's name unless that is the ledger's own. */
const afterRow = (place: Place, purse: Purse, { Amount: amount }: Row): [Purse, string] => {
  const currency = places.find((name) => amount?.endsWith(` ${name}`)) ?? place;
  return [amount ? added(purse, currency, figure(amount)) : purse, currency];
};

test(`every account's rows lead from its first balances to today's, on traffic of seed ${seed}`, async () => {
  const kinds = new Set<string>();
  const check = async (place: Place, account: string) => {
    const [about, sheets] = [`${account} on ${place}`, await readSheets(place, account)];
    const first = firstPurses.get(`${place} ${account}`) ?? {};
    const total = sheets.flatMap(({ rows }) => rows).reduce((purse, row) => afterRow(place, purse, row)[0], first);
    assert.deepEqual(total, await purseOf(place, account), `the rows of ${about}`);
    let purse = first;
    for (const { rows, opening, closing } of sheets) {
      assert.deepEqual(opening, purse, `an opening balance of ${about}`);
      for (const row of rows) {
        const [next, currency] = afterRow(place, purse, row);
        if (row.Amount) assert.equal(figure(row.Balance), next[currency] ?? 0, `${about}: ${JSON.stringify(row)}`);
        kinds.add(`${/^[a-z ]*/.exec(row.Event ?? "")}${/^[+-]/.exec(row.Amount ?? "") ?? ""}`);
        purse = next;
      }
      assert.deepEqual(closing, purse, `a closing balance of ${about}`);
    }
  };
  await eventually("every transfer has ended", haveTransfersEnded);
  for (const place of places.slice(1)) for (const account of watched) await check(place, account);
  await eventually("every withdrawal is paid", async () => {
    return (await query(nodes.provider, "withdrawals", {}, call())).withdrawals.length === 0;
  });
  for (const account of watched) await check("provider", account);
  const expected = `transfer+, transfer-, transfer, fee-, fee+, burn-, mint+, fee credit given-, fee credit given,
    transfer sent-, transfer arrived+, transfer returned+, item offered, item sold+, item sold-, loan deposited-,
    loan borrowed+, loan withdrawn+, loan interest, loan repaid-, loan liquidated-, loan seized+, delegate-, undelegate,
    redelegate to, charged bond, claim+, payout+`.split(/,\s+/);
  assert.deepEqual(
    expected.filter((kind) => !kinds.has(kind)),
    [],
    `the traffic had only ${[...kinds]}`,
  );
});

test("a repayment with interest is listed once, in the parts that were paid", async () => {
  await save(world, "bank", world.bob, loans.deposit(200_000), loans.borrow(50_000));
  const { id, events } = await save(world, "bank", world.bob, loans.repay(40_000));
  await visitor.open(`ledger/${ids.bank}/tx/${id}`);
  const parts = events.filter(({ kind }) => kind === "transfer").map(({ amount }) => amount);
  assert.equal(parts.length, 2);
  assert.deepEqual(await visitor.amountsIn("Events", /^(fee|burn)/), parts);
  assert.equal(await visitor.card("Events").getByText("loan repaid").count(), 2);
});

test("a link to an older page, and a node that has pruned, show the same balances", async () => {
  const payments = Array.from({ length: 16 }, () => pay(world.carol.address, 1));
  await Promise.all([1, 2, 3, 4].map(() => save(world, "bank", world.bob, ...payments)));
  const { height } = await save(world, "bank", world.bob, loans.deposit(500));
  const sheets = await readSheets("bank", world.bob.address);
  const [oldest] = sheets;
  await visitor.page.reload();
  const balances = (sheet?: Sheet) => [sheet?.opening, sheet?.closing, sheet?.rows.map((row) => row.Balance)];
  assert.match(visitor.page.url(), /activity=/);
  assert.deepEqual(balances(await readSheet("bank")), balances(oldest));

  await visitor.photograph("statement");

  const rows = sheets.flatMap((sheet) => sheet.rows);
  const pruned = rows.filter((row) => figure(row.Block) < height);
  await visitor.page.route("**/GetStatus", async (route) => {
    const response = await route.fetch();
    const prune = (status: object) => Object.assign(status, { firstHeight: BigInt(height) });
    return route.fulfill({ response, body: changed(GetStatusResponseSchema, await response.body(), prune) });
  });
  try {
    await visitor.open(`account/${world.bob.address}?ledger=${ids.bank}`);
    await visitor.page.reload();
    const kept = await readSheet("bank");
    assert.equal(kept.rows.length, rows.length - pruned.length);
    assert.deepEqual(
      kept.opening,
      pruned.reduce((purse, row) => afterRow("bank", purse, row)[0], oldest?.opening ?? {}),
    );
  } finally {
    await visitor.page.unrouteAll({ behavior: "ignoreErrors" });
  }
});

test("a frozen account without funds is called frozen", async () => {
  const { address } = Key.generate();
  await save(world, "usd", world.alice, issuer.freeze(address));
  await visitor.open(`account/${address}`);
  assert.match(await visitor.row("Balances", /usd.*0/).innerText(), /frozen/);
});

test("operations show decimals and ledgers' names, and each account opens on its own ledger", async () => {
  const { bob, carol } = world;
  const session = { key: Key.generate().address, untilMs: Date.now() + 60_000, operations: ["pay"] };
  const { id } = await save(
    world,
    "game",
    bob,
    items.mint(2000),
    items.sell(2000, 125),
    assets.send({ ledger: ids.bank, to: carol.address, asset: ids.game, amount: 35 }),
    accounts.grant({ ...session, budgets: [{ asset: ids.usd, amount: 150 }] }),
  );
  const follow = async (within: string, { address }: Key, place: Place) => {
    await visitor.open(`ledger/${ids.game}/tx/${id}`);
    await visitor
      .row(within, /harbor-send|transfer sent/)
      .getByTitle(address)
      .click();
    assert.equal(await visitor.page.locator('.tabs [aria-pressed="true"]').innerText(), place);
  };
  await follow("Operations", carol, "bank");
  await follow("Events", carol, "bank");
  await follow("Events", bob, "game");
  await visitor.open(`ledger/${ids.game}/tx/${id}`);
  await visitor.row("Operations", /price 125 \(12.5 G\)/).waitFor();
  await visitor.row("Operations", /ledger bank.*asset game.*amount 35 \(3.5 G\)/).waitFor();
  await visitor.row("Operations", /budgets 150 \(1.50 USD\) usd/).waitFor();
  await visitor.photograph("operations");
});
