import type { Description } from "../application/schema.js";
import type { Domain, SignedHeader } from "../chain/header.js";
import { parseExact, stringifyExact } from "../chain/json.js";
import type { Signer } from "../chain/signer.js";
import { signedAt, signWith, unsigned } from "../chain/signing.js";
import { isOldMs, Moment } from "../chain/time.js";
import { builtInKinds, type Draft, type Transaction } from "../chain/transaction.js";
import { QueryError, UndecidedError, UnreachableError } from "../errors.js";
import type { GetStatusResponse, QueryResponse } from "../gen/harbor/v1/ledger_pb.js";
import type { Receipt } from "../light/receipt.js";
import type { Standing } from "../light/standing.js";
import { checkServes } from "../nodes/nodes.js";
import { briefly, type Cancellable, untilAborted } from "../nodes/waiting.js";
import type { Catalog, Entry } from "../standing/catalog.js";
import { latestHeader } from "../verify/latest.js";
import { type DatedAnswer, ModuleQueries } from "../verify/module.js";
import { Application, fetchDescription } from "./application.js";
import { type EventOptions, type EventPage, EventReader } from "./events.js";
import { FormCheck } from "./forms.js";
import { checkKept, findLastChance } from "./kept.js";
import { fetchPreview, type Preview } from "./preview.js";
import { likelyCost, provePrices } from "./prices.js";
import { Dispatch } from "./send.js";

/** What a Client knows of a Ledger that it hands out. */
interface Origin {
  /** An unproven name is one from the profile, which no node was in reach to confirm. */
  openedBy?: "id" | "name" | "unproven name";
  /** Another handle of the same ledger, so that a transaction may follow one that is being sent through that. */
  twin?: Ledger;
}

/** One ledger of a network. Get one from Client.ledger. */
export class Ledger {
  readonly name: string;
  readonly #source: Entry;
  readonly #catalog: Catalog;
  readonly #forms: FormCheck;
  readonly #queries: ModuleQueries;
  /** The sends under way, by id. */
  readonly #sending: Map<string, Dispatch>;
  #openedBy: Origin["openedBy"];

  constructor(source: Entry, catalog: Catalog, { openedBy = "id", twin }: Origin = {}) {
    this.name = source.name;
    this.#source = source;
    this.#catalog = catalog;
    this.#openedBy = openedBy;
    this.#forms = twin ? twin.#forms : new FormCheck(source);
    this.#queries = twin ? twin.#queries : new ModuleQueries(source);
    this.#sending = twin ? twin.#sending : new Map();
  }

  /** Returns the ledger that the caller meant. It differs from this one only if an unproven name had passed on. */
  async #findMeant(signal?: AbortSignal): Promise<Entry> {
    if (this.#openedBy !== "unproven name") return this.#source;
    const holder = await this.#catalog.byName(this.name, signal);
    if (holder === this.#source) this.#openedBy = "name";
    return holder;
  }

  async #confirmName(signal?: AbortSignal): Promise<void> {
    const [{ id }, holder] = [this.#source, await this.#findMeant(signal)];
    if (holder.id === id) return;
    throw new Error(`the name ${this.name} has passed from ledger ${id} to ledger ${holder.id}; ask for it again`);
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

  /**
   * Signs a draft. Without a `maxFee` it allows for the ledger's present prices. It then
   * also throws an ArgumentError for a built-in operation that this ledger reads differently. With one, `send` does.
   */
  async sign(signer: Signer, draft: Draft, options: Cancellable = {}): Promise<Transaction> {
    const sign = (maxFee: number) =>
      untilAborted(signWith(this.domain, signer, { ...draft, maxFee }, options), options.signal);
    if (draft.maxFee !== undefined) return sign(draft.maxFee);
    const { unchecked: _, ...tx } = await sign(await this.#checkAndPrice(draft, options));
    return tx;
  }

  /**
   * Tells what a draft would do and cost, on one node's word. It signs nothing and changes nothing. Given the sender's
   * address in place of a key, it takes that account's consent for granted.
   */
  async simulate(from: string | Pick<Signer, "publicKey">, draft: Draft, options: Cancellable = {}): Promise<Preview> {
    const priced = { ...draft, maxFee: await this.#checkAndPrice(draft, options) };
    const tx =
      typeof from === "string"
        ? unsigned(this.domain, undefined, { ...priced, account: from })
        : unsigned(this.domain, from.publicKey, priced);
    return fetchPreview(this.#source, tx, options.signal);
  }

  /** Checks the forms of a draft's operations, and returns the most that it should pay. */
  async #checkAndPrice(draft: Draft, options: Cancellable): Promise<number> {
    await this.#confirmName(options.signal);
    const checked = this.#forms.check(builtInKinds(draft.operations), options.signal);
    const proving = draft.maxFee === undefined && provePrices(this.#source, options.signal);
    const [{ terms, statePrice }, proven] = await Promise.all([this.statusUnverified(options), proving, checked]);
    return draft.maxFee ?? likelyCost({ fee: terms?.fee ?? 0n, statePrice, ...proven }, draft);
  }

  /**
   * Sends a transaction and returns its verified receipt, whose status may be `failed`. Sending it again is harmless,
   * even after its expiry. It throws ExpiredError, AfterFailedError, UndoneError, VoidError, RefusedError or
   * UndecidedError.
   */
  async send(tx: Transaction, { signal }: Cancellable = {}): Promise<Receipt> {
    // Otherwise its absence here would pass for proof that it was never saved.
    if (tx.network !== this.domain.network || tx.ledger_id !== this.domain.ledger_id) {
      throw new RangeError(`the transaction was signed for another ledger than ${this.name}`);
    }
    const dispatch = new Dispatch(this.#source, tx, {
      checkForms: (stop) => this.#forms.check(tx.unchecked ?? [], stop),
      findLastChance: (stop) => findLastChance(this.#catalog.provider, tx.ledger_id, tx.expiryMs, stop),
    });
    // A block that holds what was signed a moment ago is itself the proof that the ledger still runs.
    const isJustSigned = () => this.#source.prover.isRecent(signedAt(tx));
    const began = new Moment();
    const proveFate = () =>
      this.#source.prover
        .fate(signal, began)
        .catch((cause: unknown) => Promise.reject(new UndecidedError(tx.id, cause)));
    // That proof takes as long as a receipt does, so the two are awaited together.
    if (!isJustSigned()) proveFate().catch(() => {});
    this.#sending.set(tx.id, dispatch);
    try {
      const receipt = await dispatch.run(this.#sending.get(tx.after ?? ""), signal);
      if (receipt.status === "succeeded" && !isJustSigned()) checkKept(receipt, await proveFate());
      return receipt;
    } finally {
      this.#sending.delete(tx.id);
    }
  }

  /** Yields proven events in order, a page for each block. After a takeover it goes on with the successor's. */
  events(options: EventOptions = {}): AsyncGenerator<EventPage> {
    const name = this.#openedBy === "id" ? undefined : this.name;
    return new EventReader(this.#catalog, options, name).read(this.#source, () => this.#findMeant(options.signal));
  }

  /** Proves how far the ledger has got, as of this call. That takes a block or two. Unknown is an UnreachableError. */
  async standing({ signal }: Cancellable = {}): Promise<Standing> {
    await this.#confirmName(signal);
    return this.#source.prover.standing(signal);
  }

  /** Returns the verified header at a height. By default it is a node's latest, and no older than any that this client has seen. */
  async header(height = 0, { signal }: Cancellable = {}): Promise<SignedHeader> {
    await this.#confirmName(signal);
    const { nodes, history } = this.#source;
    return height
      ? nodes.ask((attempt) => history.header(attempt, height), signal)
      : this.#readLatest(() => latestHeader(this.#source, signal), signal);
  }

  /** Returns what a node says of itself and the ledger. */
  async statusUnverified({ signal }: Cancellable = {}): Promise<GetStatusResponse> {
    await this.#confirmName(signal);
    return this.#source.nodes.ask((attempt) => checkServes(attempt, this.domain), signal);
  }

  /**
   * Runs a query of the ledger's module here, over a node's proof. So the answer is verified, and so is a QueryError.
   * The first call fetches the module. For a native application it throws a RangeError.
   */
  async query<T>(name: string, request: unknown = {}, { signal }: Cancellable = {}): Promise<T> {
    await this.#confirmName(signal);
    return this.#answer(() => this.#queries.ask(name, stringifyExact(request), signal), signal);
  }

  /** Runs an application's query, on one node's word. An honest node's answer is no older than any receipt so far. */
  async queryUnverified<T>(name: string, request: unknown = {}, { signal }: Cancellable = {}): Promise<T> {
    await this.#confirmName(signal);
    const { nodes, history } = this.#source;
    const ask = () => {
      const message = { name, requestJson: stringifyExact(request), minHeight: BigInt(history.stateFloor) };
      return nodes.ask(async (attempt) => {
        const { service, options } = attempt;
        // An answer does not say whose it is.
        const [answer] = await Promise.all([service.query(message, options), checkServes(attempt, this.domain)]);
        if (history.isUndone(answer.height)) throw new Error(`its block ${answer.height} was undone`);
        return answer;
      }, signal);
    };
    return this.#answer(ask, signal);
  }

  /** Returns a query's value, from a block that has not been undone. */
  async #answer<T>(ask: () => Promise<DatedAnswer>, signal?: AbortSignal): Promise<T> {
    const { history } = this.#source;
    let answer = await this.#readLatest(ask, signal);
    // A follower may not have heard of the ledger's end, and answer from a later block, or from an earlier one.
    if (!isLeased(answer)) await (precedesRetirement(answer) ? this.#glimpseEnd(signal) : this.#findEnd(signal));
    if (history.hasEnded && Number(answer.height) !== history.stateFloor) answer = await ask();
    if (answer.failure) throw new QueryError(answer.failure, answer.detail);
    return parseExact(answer.answerJson) as T;
  }

  /** Runs a read that demands the highest block seen. If no node serves it, that block may have been undone. */
  async #readLatest<T>(read: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    const { history } = this.#source;
    const demanded = history.highest;
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof UnreachableError)) throw error;
      await this.#glimpseEnd(signal);
      if (history.highest >= demanded) throw error;
      return read();
    }
  }

  /** Has the history know the ledger's last block that counts, or proves that the provider names none. */
  async #findEnd(signal?: AbortSignal): Promise<void> {
    const { history, prover } = this.#source;
    // An end is for ever, so only its absence needs a date.
    if (!history.hasEnded) await this.#glimpseEnd(signal);
    if (!history.hasEnded) await prover.fate(signal);
  }

  /** Gives the provider a moment to say where the ledger has ended. */
  async #glimpseEnd(signal?: AbortSignal): Promise<void> {
    const [{ id, history }, { provider }] = [this.#source, this.#catalog];
    if (id === 0) return;
    await briefly(async (brief) => history.endAt((await provider.readOnce(id, brief)).record?.end), signal);
  }
}

/**
 * Reports whether an answer came before the end of its block's lease. No vote can have undone the block by then.
 * It goes by the later of two clocks, so that one which is slow hides no end.
 */
function isLeased({
  timeMs,
  leaseEndMs,
  nodeTimeMs,
}: Pick<QueryResponse, "timeMs" | "leaseEndMs" | "nodeTimeMs">): boolean {
  // A node of release 0.3.0 shows no lease.
  if (!leaseEndMs) return !isOldMs(Number(timeMs));
  return [timeMs, nodeTimeMs, Date.now()].every((now) => now <= leaseEndMs);
}

/** Reports whether the ledger cannot have been retired yet. Half of the least wait for that is slack for slow clocks. */
const precedesRetirement = (answer: DatedAnswer) =>
  answer.leaseEndMs > 0 && isLeased({ ...answer, leaseEndMs: answer.leaseEndMs + answer.leastWaitMs / 2n });
