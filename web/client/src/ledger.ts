import type { GetStatusResponse } from "./api.js";
import { Application, fetchDescription } from "./application.js";
import type { Domain, SignedHeader } from "./chain/header.js";
import type { Key } from "./chain/key.js";
import { type Draft, sign, type Transaction } from "./chain/transaction.js";
import { QueryError } from "./errors.js";
import { type EventOptions, type EventPage, readEvents } from "./events.js";
import type { History } from "./history.js";
import { parseExact, stringifyExact } from "./json.js";
import type { Lineage } from "./lineage.js";
import type { Nodes } from "./nodes.js";
import type { Receipt } from "./receipt.js";
import type { Description } from "./schema.js";
import { Dispatch } from "./send.js";

/** What every call takes. */
export interface Cancellable {
  signal?: AbortSignal;
}

/** One ledger of a network. Get one from Client.ledger. */
export class Ledger {
  readonly #nodes: Nodes;
  readonly #history: History;
  readonly #lineage: Lineage;
  /** The sends under way, by id. */
  readonly #sending = new Map<string, Dispatch>();

  constructor(
    readonly name: string,
    nodes: Nodes,
    history: History,
    lineage: Lineage,
  ) {
    this.#lineage = lineage;
    this.#nodes = nodes;
    this.#history = history;
  }

  /** What `sign` needs in order to sign without a node. */
  get domain(): Domain {
    return this.#history.domain;
  }

  /** Returns the ledger's operations and queries by name. Without a `description` of your own, two nodes must agree on one. */
  async application({ description, signal }: Cancellable & { description?: Description } = {}): Promise<Application> {
    return new Application(this, description ?? (await fetchDescription(this.#nodes, this.domain, signal)));
  }

  /** Signs a draft. Without a `maxFee` it asks a node for the prices; a false answer cannot raise what is charged. */
  async sign(key: Key, draft: Draft, options: Cancellable = {}): Promise<Transaction> {
    const maxFee = draft.maxFee ?? likelyCost(await this.statusUnverified(options), draft);
    return sign(this.domain, key, { ...draft, maxFee });
  }

  /**
   * Sends a transaction and returns its verified receipt, whose status may be `failed`. Sending it again is harmless,
   * even after its expiry. It throws ExpiredError, AfterFailedError, RefusedError or UndecidedError.
   */
  async send(tx: Transaction, { signal }: Cancellable = {}): Promise<Receipt> {
    // Otherwise its absence here would pass for proof that it was never saved.
    if (tx.network !== this.domain.network || tx.ledger_id !== this.domain.ledger_id) {
      throw new RangeError(`the transaction was signed for another ledger than ${this.name}`);
    }
    const dispatch = new Dispatch(this.name, this.#nodes, this.#history, tx);
    this.#sending.set(tx.id, dispatch);
    try {
      return await dispatch.run(this.#sending.get(tx.after ?? ""), signal);
    } finally {
      this.#sending.delete(tx.id);
    }
  }

  /** Yields proven events in order, a page for each block. After a takeover it goes on with the successor's. */
  events(options: EventOptions = {}): AsyncGenerator<EventPage> {
    const source = { id: this.domain.ledger_id, name: this.name, nodes: this.#nodes, history: this.#history };
    return readEvents(source, this.#lineage, options);
  }

  /** Returns the verified header at a height, or by default one no older than any that this client has seen. */
  header(height = 0, { signal }: Cancellable = {}): Promise<SignedHeader> {
    const lowest = height || this.#history.highest;
    return this.#nodes.ask(async (attempt) => {
      const signed = await this.#history.header(attempt, height);
      if (signed.header.height < lowest) throw new Error(`it is behind height ${lowest}`);
      return signed;
    }, signal);
  }

  /** Returns what a node says of itself and the ledger. */
  statusUnverified({ signal }: Cancellable = {}): Promise<GetStatusResponse> {
    return this.#nodes.ask(({ service, options }) => service.getStatus({}, options), signal);
  }

  /** Runs an application's query, on one node's word. An honest node's answer is no older than any receipt so far. */
  async queryUnverified<T>(name: string, request: unknown = {}, { signal }: Cancellable = {}): Promise<T> {
    const message = { name, requestJson: stringifyExact(request), minHeight: BigInt(this.#history.highest) };
    const answer = await this.#nodes.ask(({ service, options }) => service.query(message, options), signal);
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
