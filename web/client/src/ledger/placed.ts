// A block's events, each with its place, its memo and its deposit.

import { type Deposit, depositAt } from "../application/deposit.js";
import { transferAt } from "../application/transfers.js";
import { decodeResult, type Event } from "../chain/result.js";
import { parseTransaction } from "../chain/transaction.js";
import { untilAborted } from "../nodes/waiting.js";
import type { Catalog, Entry } from "../standing/catalog.js";
import type { Block, Source } from "../verify/history.js";
import { cursorAt } from "./cursor.js";

const pageTransactions = 200;
/** How many blocks' memos are on their way at once. From 300 ms away, that reads twice as fast as the quickest ledger grows. */
const blocksAhead = 32;

/** A proven event and its place. */
export interface PlacedEvent extends Event {
  /** Resumes after this event. */
  cursor: string;
  ledger_id: number;
  height: number;
  time: string;
  /** Absent if no transaction caused the event, as with a payout. */
  id?: string;
  /** The transaction's, or that of the transfer which arrived. */
  memo: string;
  /** Present if the event raises a balance of `to`. */
  deposit?: Deposit;
}

/** Places the events of one ledger's blocks, of one account or of all. */
export class Placer {
  readonly #early = new WeakMap<Block, Promise<PlacedEvent[] | undefined>>();
  readonly #source: Entry;
  readonly #catalog: Catalog;
  readonly #account: string | undefined;

  constructor(source: Entry, catalog: Catalog, account?: string) {
    [this.#source, this.#catalog, this.#account] = [source, catalog, account];
  }

  /** Returns a block's events after the first `passed`. Each block's memos cost a round trip, so it begins on the `next` too. */
  async place(block: Block, passed: number, next: readonly Block[], signal?: AbortSignal): Promise<PlacedEvent[]> {
    const [source, catalog, account] = [this.#source, this.#catalog, this.#account];
    const early = this.#early.get(block);
    const events =
      (early && (await untilAborted(early, signal))) ??
      (await placeEvents(source, catalog, block, { passed, account, signal }));
    // After a match the currency is known, so these do not each ask for it.
    for (const later of events.length > 0 ? next.slice(0, blocksAhead) : []) {
      if (this.#early.has(later)) continue;
      // One that fails is tried again in its turn, which never comes for a block that a takeover has undone.
      const placing = placeEvents(source, catalog, later, { passed: 0, account }).catch(() => undefined);
      this.#early.set(later, placing);
    }
    return events;
  }
}

async function placeEvents(
  source: Entry,
  catalog: Catalog,
  { header: { ledger_id, height, time, tx_count }, results }: Block,
  { passed, account, signal }: { passed: number; account?: string; signal?: AbortSignal },
): Promise<PlacedEvent[]> {
  const matches = results
    .map(decodeResult)
    .flatMap((result, txIndex) => result.events.map((event, index) => ({ result, txIndex, event, index })))
    .map((match, before) => ({ ...match, cursor: cursorAt(ledger_id, height, before + 1) }))
    .slice(passed)
    .filter(({ event }) => !account || event.from === account || event.to === account);
  if (matches.length === 0) return [];

  const currency = await catalog.currencyOf(source, signal);
  const wanted = new Map(matches.filter(({ txIndex }) => txIndex < tx_count).map((m) => [m.txIndex, m.result.id]));
  const memos = await readMemos(source, height, wanted, signal);
  return matches.map(({ result: { id, events }, txIndex, event, index, cursor }) => {
    const memo = memos.get(txIndex) ?? transferAt(events, index)?.memo ?? "";
    const deposit = depositAt(events, index, { ledger_id, currency, memo });
    const cause = txIndex < tx_count && { id };
    return {
      cursor,
      ledger_id,
      height,
      time,
      ...cause,
      ...event,
      memo: deposit?.memo ?? memo,
      ...(deposit && { deposit }),
    };
  });
}

/** Returns the memos of some of a block's transactions, given their proven ids by index. An id is a hash of its memo too. */
async function readMemos({ nodes, history }: Source, height: number, ids: Map<number, string>, signal?: AbortSignal) {
  const memos = new Map<number, string>();
  const last = [...ids.keys()].at(-1) ?? 0;
  for (const fromIndex of ids.keys()) {
    if (memos.has(fromIndex)) continue;
    const count = Math.min(last - fromIndex + 1, pageTransactions);
    await nodes.ask(async ({ service, options }) => {
      const { transactions } = await service.getBlock({ height: BigInt(height), fromIndex, count }, options);
      if (transactions.length === 0) throw new Error(`it sent no transaction of block ${height}`);
      for (const [offset, { raw }] of transactions.slice(0, count).entries()) {
        if (!ids.has(fromIndex + offset)) continue;
        const { id, memo = "" } = parseTransaction(history.domain.network, raw);
        if (id !== ids.get(fromIndex + offset)) throw new Error(`it sent a false transaction of block ${height}`);
        memos.set(fromIndex + offset, memo);
      }
    }, signal);
  }
  return memos;
}
