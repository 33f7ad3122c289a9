// A page of an account's activity with its balances. Nodes keep no past state, so those are worked out backwards from
// today's. That needs no block before the page, and so holds on a node that has pruned.

import { type Activity, eventsBetween, type Place, type PlacedEntry, readActivity } from "./activity.js";
import { assetMoved, changeOf, isMovement } from "./entries.js";
import type { Ledger } from "./network.js";
import { type Call, explain } from "./poll.js";
import { holdingsPages, queryWithHeight } from "./queries.js";

/** Balances by currency. One that is missing is 0. */
type Purse = ReadonlyMap<number, bigint>;

/** An entry, and for a movement its effect on the account and the balance after it. */
export type Line = PlacedEntry & { change?: bigint; balance?: bigint };

/** How one currency went from the page's opening balance to its closing one. `spent` is not positive. */
export interface Sum {
  asset: number;
  opening: bigint;
  received: bigint;
  spent: bigint;
  closing: bigint;
}

/** It has either `sums`, or the reason why no balance is known. */
export interface Statement {
  activity: Activity;
  lines: Line[];
  sums?: Sum[];
  problem?: string;
}

/** The most blocks that are read only to find a page's balances. */
const mostBlocksBack = 2048;

/** The opening balances of the pages shown last, by their cursors. Each closes the next older page, however old. */
const openings = new Map<string, Purse>();
const mostOpenings = 256;

/** Is readActivity with signs and balances. */
export async function readStatement(
  ledger: Ledger,
  account: string,
  cursor: string | undefined,
  call: Call,
  last?: Statement,
): Promise<Statement> {
  const activity = await readActivity(ledger, account, cursor, call, last?.activity);
  if (activity === last?.activity && last.sums) return last;
  const lines: Line[] = activity.entries.map((entry) => ({
    ...entry,
    change: entry.movement && changeOf(entry.movement, account),
  }));
  const keyOf = (cursor?: string) => `${ledger.id} ${account} ${cursor}`;
  let closing: Purse;
  try {
    closing = openings.get(keyOf(cursor)) ?? (await readPurse(ledger, account, activity.end, call));
  } catch (error) {
    return { activity, lines, problem: explain(error) };
  }
  const sums = addUp(lines, closing, ledger.currency);
  if (activity.older) openings.set(keyOf(activity.older), new Map(sums.map((sum) => [sum.asset, sum.opening])));
  for (const oldest of [...openings.keys()].slice(0, -mostOpenings)) openings.delete(oldest);
  return { activity, lines, sums };
}

/** Gives each line its balance, from the last back. The ledger's own currency is the first sum. */
function addUp(lines: Line[], closing: Purse, own: number): Sum[] {
  const sums = new Map<number, Sum>();
  const sumOf = (asset: number) => {
    const held = closing.get(asset) ?? 0n;
    const sum = sums.get(asset) ?? { asset, opening: held, received: 0n, spent: 0n, closing: held };
    sums.set(asset, sum);
    return sum;
  };
  for (const asset of [own, ...closing.keys()]) sumOf(asset);
  for (const line of lines.toReversed()) {
    const { movement, change = 0n } = line;
    if (!movement) continue;
    const sum = sumOf(assetMoved(movement, own));
    line.balance = sum.opening;
    sum.opening -= change;
    sum[change > 0n ? "received" : "spent"] += change;
  }
  return [...sums.values()].filter((sum) => sum.asset === own || sum.opening || sum.received);
}

/** Returns what an account held just before a place: what it holds now, less all that has moved since. */
async function readPurse(ledger: Ledger, account: string, place: Place, call: Call): Promise<Purse> {
  // The rows of undone blocks are shown too, so it is this node's own state that they must add up to.
  const state = { minHeight: BigInt(place.index > 1 ? place.height : place.height - 1), takesUndone: true };
  const [own, pages] = await Promise.all([
    queryWithHeight(ledger.service, "balance", { account }, call, state),
    holdingsPages(ledger.service, account, call, state),
  ]);
  const purse = new Map(pages.flatMap(({ holdings }) => holdings.map(({ asset, amount }) => [asset, BigInt(amount)])));
  purse.set(ledger.currency, BigInt(own.answer));

  // The answers may be from different blocks.
  const heightOf = (asset: number) =>
    (asset === ledger.currency ? own : pages.findLast(({ from }) => from <= asset))?.height ?? 0;
  const newest = Math.max(own.height, ...pages.map(({ height }) => height));
  if (newest - place.height > mostBlocksBack)
    throw new Error("this page is too far back; turn to it from the first, or use harbor history");
  for await (const events of eventsBetween(ledger, account, place, { height: newest + 1, index: 0 }, call)) {
    for (const { event, height } of events.filter(({ event }) => isMovement(event))) {
      const asset = assetMoved(event, ledger.currency);
      if (height <= heightOf(asset)) purse.set(asset, (purse.get(asset) ?? 0n) - changeOf(event, account));
    }
  }
  return purse;
}
