// Reads events block by block, and goes on with the successor of a ledger that has been taken over.

import { Code, ConnectError } from "@connectrpc/connect";
import { formatAddress, parseAddress } from "../chain/address.js";
import { type Header, hashHeader } from "../chain/header.js";
import { Moment } from "../chain/time.js";
import { UnreachableError } from "../errors.js";
import type { Standing } from "../light/standing.js";
import { type Attempt, waitMs } from "../nodes/nodes.js";
import type { Catalog, Entry } from "../standing/catalog.js";
import type { Fate } from "../standing/fate.js";
import type { Block } from "../verify/history.js";
import { type Cursor, cursorAt, isPast, markedHeight, markOf, parseCursor } from "./cursor.js";
import { type PlacedEvent, Placer } from "./placed.js";
import { SilenceCheck } from "./silence.js";

/** An UnreachableError that no wait will mend, since every node has pruned the block. */
class PrunedError extends UnreachableError {}

/** One block's matching events, which may be none, and the cursor that follows the block. */
export interface EventPage {
  events: PlacedEvent[];
  cursor: string;
  /** @deprecated It is never set, since no node's word ends the pages. */
  unproven?: true;
}

/** Which events to read. */
export interface EventOptions {
  /**
   * A cursor such as "12:3:9f04c1d2@2": on ledger 2, after every earlier block, and after the first 3 events of block 12. By
   * default the start. It may be that of any ledger of the same line.
   */
  after?: string;
  /** Only events from or to this address. */
  account?: string;
  /** Goes on with new blocks, and waits through outages. Otherwise the pages end with a block that is proven to be the newest. */
  follow?: boolean;
  /** Is told why a follower waits, each time that no node has served it or can show that it is current. It may throw to end the pages. */
  waiting?: (cause: UnreachableError) => void;
  signal?: AbortSignal;
}

/** One call of Ledger.events. It reads all results and filters them itself, so a node can leave none out. */
export class EventReader {
  readonly #catalog: Catalog;
  readonly #options: EventOptions;
  readonly #followedName: string | undefined;
  readonly #isByName: boolean;
  readonly #began = new Moment();
  readonly #leaving = new AbortController();

  /** `name` is given if the caller asked for the ledger by it. */
  constructor(catalog: Catalog, options: EventOptions, name?: string) {
    [this.#catalog, this.#options, this.#followedName] = [catalog, options, options.follow ? name : undefined];
    this.#isByName = name !== undefined;
  }

  /** Yields a page for each block. `findMeant` gives the ledger to start on, unless the cursor names one. */
  async *read(asked: Entry, findMeant: () => Promise<Entry>): AsyncGenerator<EventPage> {
    const { after = "0:0", account: given, signal } = this.#options;
    const account = given === undefined ? undefined : formatAddress(parseAddress(given));
    const cursor = parseCursor(after);
    const { ledgerId } = cursor;
    const first = await this.#endure(async () =>
      ledgerId === undefined ? this.#findFirst(await findMeant()) : this.#findKin(asked, ledgerId),
    );
    try {
      let successor = yield* this.#readLedger(first, cursor, account);
      while (successor !== undefined) {
        const id: number = successor;
        const next = await this.#endure(() => this.#catalog.byId(id, signal));
        // With this cursor the caller never again needs the predecessor, whose nodes will not run for ever.
        yield { events: [], cursor: cursorAt(id, 1) };
        successor = yield* this.#readLedger(next, { height: 1, passed: 0 }, account);
      }
    } finally {
      this.#leaving.abort();
    }
  }

  /** Returns where a reader without a cursor starts. For a name, that is the first ledger of its line that had it. */
  async #findFirst(meant: Entry): Promise<Entry> {
    const [catalog, { signal }] = [this.#catalog, this.#options];
    const id = this.#isByName ? await catalog.currencyOf(meant, signal) : meant.id;
    let first = id === meant.id ? meant : await catalog.byId(id, signal);
    // Ids rise along the way, so no ledger is between two neighbours.
    while (first.name !== meant.name && first.id + 1 < meant.id) {
      const { successor } = await first.prover.fate(signal);
      if (!successor) throw new UnreachableError(`no node of the provider shows who took over ledger ${first.id}`);
      first = await catalog.byId(successor, signal);
    }
    return first.name === meant.name ? first : meant;
  }

  /** Returns the ledger that a cursor names, if it is of the same line as the one that was asked. */
  async #findKin(asked: Entry, id: number): Promise<Entry> {
    if (id === asked.id) return asked;
    const [catalog, { after, signal }] = [this.#catalog, this.#options];
    const kin = await catalog.byId(id, signal);
    if ((await catalog.currencyOf(kin, signal)) === (await catalog.currencyOf(asked, signal))) return kin;
    throw new RangeError(`cursor ${after} is from ledger ${id}, which has another currency than ledger ${asked.id}`);
  }

  /** Yields one ledger's pages, and returns its successor if it has one. */
  async *#readLedger(ledger: Entry, start: Cursor, account?: string): AsyncGenerator<EventPage, number | undefined> {
    const { follow, signal } = this.#options;
    let [cursor, unread]: [Cursor, Block[]] = [start, []];
    // Where the reader stops is proven once. It reads on while that proof is on its way.
    let goal: Standing | undefined;
    const proving = (follow ? Promise.resolve(undefined) : ledger.prover.standing(signal)).then((standing) => {
      goal = standing;
    });
    proving.catch(() => {});
    const placer = new Placer(ledger, this.#catalog, this.#leaving.signal, account);
    const silence = new SilenceCheck(ledger, signal);
    if (follow) await this.#endure(() => this.#checkStart(ledger, start));
    for (;;) {
      const goalHeight = goal?.height ?? Number.POSITIVE_INFINITY;
      // This comes between reading a block and yielding it, since a slow caller may have let a takeover pass.
      const fate = await this.#endure(() => this.#fateOf(ledger, cursor));
      const { end, successor } = fate;
      const block = unread.shift();
      if (cursor.height > (end?.height ?? goalHeight)) {
        // A ledger's last block has no child to check it by, so this is also for a reader that has just read it.
        if (end?.hash && /[^0]/.test(end.hash)) {
          if (cursor.mark !== undefined && markOf(end.hash) !== cursor.mark) refuseReplaced(ledger.id, end.height);
        } else if (cursor === start && (successor || !follow)) {
          await this.#endure(() => this.#checkMark(ledger, start, fate));
        }
        if (successor) return successor;
        if (!follow) break;
        await this.#rest();
      } else if (block) {
        compareMark(cursor, block.header);
        const { passed } = cursor;
        const events = await this.#endure(() => placer.place(block, passed, unread, signal));
        cursor = { height: cursor.height + 1, passed: 0, mark: markOf(hashHeader(block.header)) };
        yield { events, cursor: cursorAt(ledger.id, cursor.height, 0, cursor.mark) };
      } else {
        // After an outage the fate is asked again, since the nodes may be gone for good.
        try {
          unread = await this.#nextBlocks(ledger, cursor.height, end?.height);
          if (follow && unread.length === 0) silence.check(cursor.height);
        } catch (error) {
          this.#bear(error);
        }
        if (unread.length === 0) await (follow ? this.#rest() : proving);
      }
    }
    await proving;
    if (isPast(cursor, ledger.history.highest) && goal?.state !== "ended") refuseCursor(ledger);
    return undefined;
  }

  /** Refuses a cursor that the ledger has not reached. A follower would skip every deposit until it does. */
  async #checkStart(ledger: Entry, start: Cursor): Promise<void> {
    const [{ nodes, history, prover }, { signal }] = [ledger, this.#options];
    const isAhead = () => isPast(start, history.highest);
    if (!isAhead() || (await this.#fateOf(ledger, start)).end) return;
    if (isAhead()) await nodes.ask((attempt) => history.header(attempt, 0), signal);
    const standing = isAhead() && (await prover.standing(signal));
    if (standing && standing.state !== "ended" && isAhead()) refuseCursor(ledger);
  }

  /** Checks the mark of a cursor after which no block is left to read, if no end names that block. */
  async #checkMark(ledger: Entry, cursor: Cursor, { end, successor }: Fate): Promise<void> {
    const [{ nodes, history }, { signal }, height] = [ledger, this.#options, markedHeight(cursor)];
    if (cursor.mark === undefined || height > (end?.height ?? history.highest)) return;
    const asked = nodes.ask((attempt) => history.header(attempt, height), signal);
    // A predecessor's nodes do not run for ever, and a reader that has all of its blocks must get on without them.
    const signed = await (successor ? asked.catch(() => undefined) : asked);
    if (signed) compareMark(cursor, signed.header);
  }

  /** Returns a ledger's fate, or throws if that forbids going on from a cursor. */
  async #fateOf({ id, name, prover }: Entry, cursor: Cursor): Promise<Fate> {
    const fate = await prover.fateWithEnd(this.#options.signal, this.#began);
    const { end, successor, nameHolder } = fate;
    if (end && isPast(cursor, end.height)) {
      const next = successor ? `, and go on from ${cursorAt(successor, 0)}` : "";
      throw new RangeError(
        `the cursor is past block ${end.height}, the last that counts on ledger ${id}, so what followed was undone; settle that${next}`,
      );
    }
    if (successor || name !== this.#followedName || nameHolder === id) return fate;
    throw new Error(
      `ledger ${id} is retired, and the name ${name} has passed to ledger ${nameHolder}, which has another currency`,
    );
  }

  async #nextBlocks({ name, nodes, history }: Entry, height: number, last?: number): Promise<Block[]> {
    const { follow = false, signal } = this.#options;
    const wait = follow && last === undefined && height > history.highest;
    const pruned = new Set<unknown>();
    const read = async (attempt: Attempt) => {
      const isFinal = height <= Math.max(history.highest, last ?? 0);
      const due = history.blocksDue(height, last);
      const page = await history.blocks(attempt, height, { wait, last }).catch((error: unknown) => {
        if (error instanceof ConnectError && error.code === Code.OutOfRange) pruned.add(attempt.service);
        throw error;
      });
      if (page.length === 0 && isFinal) throw new Error(`it lacks block ${height}, which is final`);
      return { page, attempt, isPartial: page.length < due && hasRoom(page) };
    };
    try {
      const { page, attempt } = await nodes.ask(read, signal, {
        heldMs: wait ? waitMs : 0,
        isPartial: (got) => got.isPartial,
      });
      // A node that has been cut off looks like a ledger with no news, so the next call goes to another.
      if (history.stopsShort(page)) nodes.moveOn(attempt);
      return page;
    } catch (cause) {
      if (!(cause instanceof UnreachableError) || pruned.size < nodes.count) throw cause;
      throw new PrunedError(`no node of ${name} keeps block ${height}: ${cause.message}`, { cause });
    }
  }

  /** Runs a step, which a follower repeats through outages. */
  async #endure<T>(step: () => Promise<T>): Promise<T> {
    for (;;) {
      try {
        return await step();
      } catch (error) {
        this.#bear(error);
        await this.#rest();
      }
    }
  }

  /** Throws an error on, unless it is an outage that a follower waits out. */
  #bear(error: unknown): undefined {
    if (!this.#options.follow || !(error instanceof UnreachableError) || error instanceof PrunedError) throw error;
    this.#options.waiting?.(error);
  }

  async #rest(): Promise<void> {
    await this.#catalog.provider.source.nodes.rest();
    this.#options.signal?.throwIfAborted();
  }
}

/** Reports whether a page is well under a node's limit of 2 MiB, most of which may go to certificates. */
function hasRoom(page: readonly Block[]): boolean {
  return page.flatMap(({ results }) => results).reduce((bytes, { length }) => bytes + length, 0) < 512 * 1024;
}

/** Ends a reader whose last block operators have replaced, given the header of its height or of the next. */
function compareMark(cursor: Cursor, header: Header): void {
  const height = markedHeight(cursor);
  const standing = header.height === height ? hashHeader(header) : header.parent;
  if (cursor.mark !== undefined && markOf(standing) !== cursor.mark) refuseReplaced(header.ledger_id, height);
}

function refuseReplaced(id: number, height: number): never {
  throw new RangeError(
    `block ${height} of ledger ${id} was replaced after it was read, so what followed was undone; settle that, and go on from ${cursorAt(id, height)}, or from the first block that was given up`,
  );
}

function refuseCursor({ name, history }: Entry): never {
  throw new RangeError(
    `the cursor is past the newest block of ${name}, ${history.highest}; check that it is this ledger's`,
  );
}
