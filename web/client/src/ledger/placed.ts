// A block's events, each with its place, its memo and its deposit.

import { type Deposit, depositAt } from "../application/deposit.js";
import { transferAt } from "../application/transfers.js";
import { hashHeader } from "../chain/header.js";
import { decodeResult, type Event } from "../chain/result.js";
import { parseTransaction } from "../chain/transaction.js";
import { untilAborted } from "../nodes/waiting.js";
import type { Catalog, Entry } from "../standing/catalog.js";
import type { Block, Source } from "../verify/history.js";
import { cursorAt, markOf } from "./cursor.js";

const pageTransactions = 200;
/** How many blocks' memos are on their way at once. From 300 ms away, that reads twice as fast as the quickest ledger grows. */
const blocksAhead = 32;
/** How many transactions those calls ask for in all. With more they starve each other on a thin link, and are made again. */
const transactionsAhead = 64;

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
  readonly #early = new WeakMap<Block, { span: number; placing: Promise<PlacedEvent[] | undefined> }>();
  readonly #source: Entry;
  readonly #catalog: Catalog;
  readonly #left: AbortSignal;
  readonly #account: string | undefined;

  /** `left` aborts when the caller stops reading. */
  constructor(source: Entry, catalog: Catalog, left: AbortSignal, account?: string) {
    [this.#source, this.#catalog, this.#left, this.#account] = [source, catalog, left, account];
  }

  /** Returns a block's events after the first `passed`. Each block's memos cost a round trip, so it begins on the `next` too. */
  async place(block: Block, passed: number, next: readonly Block[], signal?: AbortSignal): Promise<PlacedEvent[]> {
    const [source, catalog, account] = [this.#source, this.#catalog, this.#account];
    const early = this.#early.get(block)?.placing;
    const events =
      (early && (await untilAborted(early, signal))) ??
      (await placeEvents(source, catalog, block, { passed, account, signal }));
    // After a match the currency is known, so these do not each ask for it.
    if (events.length > 0) this.#beginOn(next, signal);
    return events;
  }

  #beginOn(next: readonly Block[], outer?: AbortSignal): void {
    const [source, catalog, account] = [this.#source, this.#catalog, this.#account];
    let room = transactionsAhead;
    for (const block of next.slice(0, blocksAhead)) {
      const early = this.#early.get(block);
      const span = early?.span ?? spanOf(block, account);
      room -= span;
      if (room < 0) return;
      if (early) continue;
      const signal = AbortSignal.any([this.#left, ...(outer ? [outer] : [])]);
      // One that fails is tried again in its turn, which never comes for a block that a takeover has undone.
      const placing = placeEvents(source, catalog, block, { passed: 0, account, signal }).catch(() => undefined);
      this.#early.set(block, { span, placing });
    }
  }
}

/** Returns how many transactions, at most, are fetched for the memos of an account's events in a block. */
function spanOf({ header, results }: Block, account?: string): number {
  try {
    const wanted = results.slice(0, header.tx_count).map((raw) => decodeResult(raw).events.some(isOf(account)));
    return wanted.includes(true) ? wanted.lastIndexOf(true) - wanted.indexOf(true) + 1 : 0;
  } catch {
    // A block that cannot be read fails in its own turn.
    return Number.POSITIVE_INFINITY;
  }
}

function isOf(account?: string): (event: Event) => boolean {
  return ({ from, to }) => !account || from === account || to === account;
}

async function placeEvents(
  source: Entry,
  catalog: Catalog,
  { header, results }: Block,
  { passed, account, signal }: { passed: number; account?: string; signal?: AbortSignal },
): Promise<PlacedEvent[]> {
  const { ledger_id, height, time, tx_count } = header;
  const mark = markOf(hashHeader(header));
  const matches = results
    .map(decodeResult)
    .flatMap((result, txIndex) => result.events.map((event, index) => ({ result, txIndex, event, index })))
    .map((match, before) => ({ ...match, cursor: cursorAt(ledger_id, height, before + 1, mark) }))
    .slice(passed)
    .filter(({ event }) => isOf(account)(event));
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
