import type { GetStatusResponse } from "./api.js";
import { Application, fetchDescription } from "./application.js";
import type { Domain, SignedHeader } from "./chain/header.js";
import type { Key } from "./chain/key.js";
import { type Draft, sign, type Transaction } from "./chain/transaction.js";
import { checkKept, findEnd } from "./ending.js";
import { QueryError } from "./errors.js";
import { type EventOptions, type EventPage, readEvents } from "./events.js";
import { parseExact, stringifyExact } from "./json.js";
import type { Lineage } from "./lineage.js";
import { newestOf, type Source } from "./newest.js";
import { checkServes } from "./nodes.js";
import type { Receipt } from "./receipt.js";
import type { Description } from "./schema.js";
import { Dispatch } from "./send.js";

/** What every call takes. */
export interface Cancellable {
  signal?: AbortSignal;
}

/** What a Client knows of a Ledger that it hands out. */
interface Origin {
  /** Whether it was asked for by name. A follower is then told if the name passes to an unrelated ledger. */
  byName?: boolean;
  checkName?: (signal?: AbortSignal) => Promise<void>;
  /** Another handle of the same ledger, so that a transaction may follow one that is being sent through that. */
  twin?: Ledger;
}

/** One ledger of a network. Get one from Client.ledger. */
export class Ledger {
  readonly name: string;
  readonly #source: Source;
  /** Set until the name by which the ledger was opened is proven to be still its own. It throws if it is not. */
  #checkName: ((signal?: AbortSignal) => Promise<void>) | undefined;
  readonly #byName: boolean;
  readonly #lineage: Lineage;
  /** The sends under way, by id. */
  readonly #sending: Map<string, Dispatch>;

  constructor(source: Source, lineage: Lineage, { byName = false, checkName, twin }: Origin = {}) {
    this.name = source.name;
    this.#source = source;
    this.#lineage = lineage;
    this.#byName = byName;
    this.#checkName = checkName;
    this.#sending = twin ? twin.#sending : new Map();
  }

  async #confirmName(signal?: AbortSignal): Promise<void> {
    await this.#checkName?.(signal);
    this.#checkName = undefined;
  }

  /** What `sign` needs in order to sign without a node. */
  get domain(): Domain {
    return this.#source.history.domain;
  }

  /** Returns the ledger's operations and queries by name. Without a `description` of your own, it takes one that validators signed. */
  async application({ description, signal }: Cancellable & { description?: Description } = {}): Promise<Application> {
    if (!description) await this.#confirmName(signal);
    return new Application(this, description ?? (await fetchDescription(this.#source, signal)));
  }

  /** Signs a draft. Without a `maxFee` it asks a node for the prices; a false answer cannot raise what is charged. */
  async sign(key: Key, draft: Draft, options: Cancellable = {}): Promise<Transaction> {
    const maxFee = draft.maxFee ?? likelyCost(await this.statusUnverified(options), draft);
    return sign(this.domain, key, { ...draft, maxFee });
  }

  /**
   * Sends a transaction and returns its verified receipt, whose status may be `failed`. Sending it again is harmless,
   * even after its expiry. It throws ExpiredError, AfterFailedError, UndoneError, RefusedError or UndecidedError.
   */
  async send(tx: Transaction, { signal }: Cancellable = {}): Promise<Receipt> {
    // Otherwise its absence here would pass for proof that it was never saved.
    if (tx.network !== this.domain.network || tx.ledger_id !== this.domain.ledger_id) {
      throw new RangeError(`the transaction was signed for another ledger than ${this.name}`);
    }
    const dispatch = new Dispatch(this.name, this.#source.nodes, this.#source.history, tx, (stop) =>
      findEnd(this.#source, this.#lineage, stop),
    );
    this.#sending.set(tx.id, dispatch);
    try {
      const receipt = await dispatch.run(this.#sending.get(tx.after ?? ""), signal);
      await checkKept(this.#source, this.#lineage, receipt, signal);
      return receipt;
    } finally {
      this.#sending.delete(tx.id);
    }
  }

  /** Yields proven events in order, a page for each block. After a takeover it goes on with the successor's. */
  events(options: EventOptions = {}): AsyncGenerator<EventPage> {
    return readEvents(this.#source, this.#lineage, options, {
      byName: this.#byName,
      confirmName: (signal) => this.#confirmName(signal),
    });
  }

  /** Returns the verified header at a height, or by default the newest, and no older than any that this client has seen. */
  async header(height = 0, { signal }: Cancellable = {}): Promise<SignedHeader> {
    await this.#confirmName(signal);
    const { nodes, history } = this.#source;
    return height ? nodes.ask((attempt) => history.header(attempt, height), signal) : newestOf(this.#source, signal);
  }

  /** Returns what a node says of itself and the ledger. */
  async statusUnverified({ signal }: Cancellable = {}): Promise<GetStatusResponse> {
    await this.#confirmName(signal);
    return this.#source.nodes.ask((attempt) => checkServes(attempt, this.domain), signal);
  }

  /** Runs an application's query, on one node's word. An honest node's answer is no older than any receipt so far. */
  async queryUnverified<T>(name: string, request: unknown = {}, { signal }: Cancellable = {}): Promise<T> {
    await this.#confirmName(signal);
    const { nodes, history } = this.#source;
    const message = { name, requestJson: stringifyExact(request), minHeight: BigInt(history.highest) };
    // An answer does not say whose it is.
    const [answer] = await nodes.ask(
      (attempt) => Promise.all([attempt.service.query(message, attempt.options), checkServes(attempt, this.domain)]),
      signal,
    );
    if (answer.failure) throw new QueryError(answer.failure, answer.detail);
    return parseExact(answer.answerJson) as T;
  }
}

/** The fee, and the price of the state that a draft is likely to add: twice its operations' bytes, and a KiB for each. */
function likelyCost(
  { terms, statePrice }: { terms?: { fee: bigint } | undefined; statePrice: bigint },
  draft: Draft,
): number {
  const growth = draft.operations.reduce((sum, { body }) => sum + 1024 + 2 * body.length, 0);
  return Math.min(Number(terms?.fee ?? 0) + Math.floor(growth / 1024) * Number(statePrice), Number.MAX_SAFE_INTEGER);
}
