// Every way in which the built-in applications move funds, or only seem to: once each for certain, and then as drawn.

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import {
  assets,
  issuer,
  items,
  type Key,
  type Ledger,
  loans,
  type Operation,
  pay,
  sponsor,
  stake,
} from "@harbor/client";
import { type Devnet, eventually } from "../../client/test/devnet.js";

/** The ids of the ledgers. All but the provider charge a fee and a price for state. */
export const ids = { provider: 0, usd: 1, game: 2, bank: 3 };
export type Place = keyof typeof ids;
export const places = Object.keys(ids) as Place[];

export const feePool = "hb1lxgctd6x6zqg4jda4q6g2r844wsetzz0v0e4sz";

/** The ledgers and their users. Alice issues usd, and is the bank's treasury. The guest starts with nothing. */
export interface World {
  devnet: Devnet;
  ledgers: Record<Place, Ledger>;
  alice: Key;
  bob: Key;
  carol: Key;
  guest: Key;
}

/** Saves a transaction that must succeed. */
export async function save({ ledgers }: World, place: Place, sender: Key, ...operations: Operation[]) {
  const receipt = await ledgers[place].send(await ledgers[place].sign(sender, { operations, maxFee: 1000 }));
  assert.equal(receipt.status, "succeeded", receipt.failure);
  return receipt;
}

/** An item that is large enough to pay the price of state. */
const heavy = { attributes: Object.fromEntries([..."abcdefgh"].map((name) => [name, "x".repeat(120)])) };

/** Does what chance would seldom do. The ledgers work side by side. */
export async function doRareThings(world: World): Promise<void> {
  const { devnet, ledgers, alice, bob, carol, guest } = world;
  const send = (ledger: number, asset: number, amount: number) =>
    assets.send({ ledger, to: carol.address, asset, amount, memo: "<b>order</b>" });
  const allow = (...ledgers: number[]) => ledgers.map(issuer.allow);
  const staking = async () => {
    await save(world, "provider", bob, stake.delegate("v0", 900_000), stake.undelegate("v0", 700));
    const { height } = await save(world, "provider", carol, stake.delegate("v3", 10_000));
    await eventually("game has that stake", async () => (await ledgers.game.header()).header.provider_height >= height);
    await devnet.run("harbor-lab fault double-sign --validator v3 --ledger game");
    await eventually("game's currency is on the provider", async () => {
      const { holdings } = await ledgers.provider.queryUnverified<{ holdings: unknown[] }>("harbor-assets", {
        account: carol.address,
      });
      return holdings.length > 0;
    });
    await save(world, "provider", carol, pay(feePool, 5000), assets.pay(feePool, ids.game, 5000));
    await save(world, "provider", bob, stake.redelegate("v0", "v1", 300));
    await save(world, "provider", bob, stake.claim());
  };
  const issuing = async () => {
    await save(
      world,
      "usd",
      alice,
      issuer.mint(bob.address, 12_345),
      issuer.burn(45),
      ...allow(ids.provider, ids.game),
    );
    await save(world, "usd", bob, send(ids.game, ids.usd, 2500), pay(bob.address, 9), sponsor(guest.address, 3));
    // The credit runs out in the middle of the second fee.
    await save(world, "usd", bob, pay(guest.address, 50));
    await save(world, "usd", guest, pay(bob.address, 1));
    await save(world, "usd", guest, pay(bob.address, 1));
  };
  const trading = async () => {
    await save(world, "game", alice, ...allow(ids.provider, ids.bank));
    await save(world, "game", bob, send(ids.provider, ids.game, 9000));
    await save(world, "game", bob, items.mint(1000, heavy), pay(carol.address, 250), items.sell(1000, 250));
    await save(world, "game", carol, items.buy(1000, 250));
  };
  const lending = async () => {
    await save(world, "bank", bob, loans.deposit(100_000), loans.borrow(50_000), send(99, ids.bank, 31));
    await save(world, "bank", carol, loans.liquidate(bob.address, 1000));
    await save(world, "bank", bob, loans.repay(20_000), loans.withdraw(10));
  };
  await Promise.all([staking(), issuing(), trading(), lending()]);
}

/** Sends rounds of drawn transactions. Amounts are few, so that neighbouring events often agree by chance. Many fail. */
export async function doDrawnThings(world: World, seed: string): Promise<void> {
  let draws = 0;
  const one = <T>(...choices: T[]) =>
    choices[hash("sha256", `${seed} ${draws++}`, "buffer").readUInt32BE() % choices.length] as T;
  const user = () => one(world.alice, world.bob, world.carol);
  const anyone = () => one(user(), user(), world.guest).address;
  const amount = () => one(2, 2, 7, 7, 7, 100, 100, 2 ** 40);
  const [item, validator] = [() => one(1, 2, 3), () => one("v0", "v1", "v2")];
  const common = (here: number) => {
    const asset = () => one(here, here, ids.game, ids.usd);
    const elsewhere = () => one(...Object.values(ids).filter((id) => id !== here), 99);
    return [
      () => assets.pay(anyone(), asset(), amount()),
      () => assets.send({ ledger: elsewhere(), to: anyone(), asset: asset(), amount: amount(), memo: one("", "m") }),
      () => sponsor(anyone(), amount()),
    ];
  };
  const own: Record<Place, (() => Operation)[]> = {
    provider: [
      () => stake.delegate(validator(), amount()),
      () => stake.undelegate(validator(), amount()),
      () => stake.claim(),
      () => pay(feePool, amount()),
    ],
    usd: [() => pay(anyone(), amount()), () => issuer.mint(anyone(), amount()), () => issuer.burn(amount())],
    game: [
      () => items.mint(item(), one(undefined, heavy)),
      () => items.sell(item(), 7),
      () => items.buy(item(), 7),
      () => items.give(item(), anyone()),
    ],
    bank: [
      () => loans.deposit(amount()),
      () => loans.withdraw(amount()),
      () => loans.borrow(amount()),
      () => loans.repay(amount()),
    ],
  };
  const draw = (place: Place) => {
    const kinds = [...common(ids[place]), ...own[place]];
    const [sender, payer] = [user(), one(undefined, undefined, user())];
    const operations = Array.from({ length: one(1, 1, 2, 3) }, () => one(...kinds)());
    const paid = payer && payer !== sender && { payer: payer.address, payerSigners: [payer] };
    return { ledger: world.ledgers[place], sender, draft: { operations, maxFee: 1000, ...paid } };
  };
  const statuses = new Set<string>();
  for (let round = 0; round < 4; round++) {
    const drawn = places.flatMap((place) => Array.from({ length: 20 }, () => draw(place)));
    const sent = drawn.map(async ({ ledger, sender, draft }) => ledger.send(await ledger.sign(sender, draft)));
    for (const { status } of await Promise.all(sent)) statuses.add(status);
  }
  assert.deepEqual(statuses, new Set(["succeeded", "failed"]));
}
