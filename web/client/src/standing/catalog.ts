// The ledgers that a client knows, and what their names mean.

import { readPort } from "../chain/consumer.gen.js";
import { QueryError, UnreachableError } from "../errors.js";
import type { Attempt, Nodes } from "../nodes/nodes.js";
import { scoped, untilAborted } from "../nodes/waiting.js";
import { History, type Source } from "../verify/history.js";
import { looksOld } from "../verify/latest.js";
import { required } from "../verify/messages.js";
import type { Trust } from "../verify/trust.js";
import { type Fate, FateProver, NoLeaseError } from "./fate.js";
import type { LedgerRecord } from "./lineage.js";
import { type Known, type Profile, providerName } from "./profile.js";
import { Provider } from "./provider.js";

/** How long the provider may be silent about a name, before its remembered holder is asked as well. */
const nameHedgeMs = 300;

/** An answer about a name that looks older than two of the slowest blocks is proven anew. */
const oldNameAfterMs = 20_000;

/** One ledger whose id, name and slot are proven. */
export interface Entry extends Source, Omit<Known, "height" | "time"> {
  prover: FateProver;
}

/** Finds ledgers by id or by name, and keeps what never changes about them. */
export class Catalog {
  readonly provider: Provider;
  readonly #entries = new Map<number, Entry>();
  readonly #trust: Trust;
  #wasProviderSlow = false;
  readonly #nodesOf: (name: string, slot: number, id: number) => Nodes;

  constructor(
    known: Pick<Profile, "ledgers" | "former_ledgers">,
    trust: Trust,
    nodesOf: (name: string, slot: number, id: number) => Nodes,
  ) {
    [this.#trust, this.#nodesOf] = [trust, nodesOf];
    const { [providerName]: seen, ...consumers } = known.ledgers ?? {};
    const history = new History({ network: trust.checkpoint.network, ledger_id: 0 }, trust, undefined, seen);
    const source = { id: 0, name: providerName, nodes: nodesOf(providerName, 0, 0), history };
    this.provider = new Provider(source);
    this.#entries.set(0, { ...source, slot: 0, currency: 0, prover: new FateProver(source, this.provider) });
    for (const [id, { name, slot }] of Object.entries(known.former_ledgers ?? {})) {
      this.#add(name, { id: Number(id), slot, height: 0 });
    }
    for (const [name, consumer] of Object.entries(consumers)) this.#add(name, consumer);
  }

  /** The profile's part about ledgers. */
  get known(): Pick<Profile, "ledgers" | "former_ledgers"> {
    const [ledgers, former] = [new Map<string, Known>(), new Map<number, { name: string; slot: number }>()];
    // Of two ledgers with one name, the newer has the higher id.
    const entries = [...this.#entries.values()].sort((a, b) => b.id - a.id);
    for (const { id, name, slot, history, currency, application } of entries) {
      if (ledgers.has(name)) former.set(id, { name, slot });
      else
        ledgers.set(name, {
          id,
          slot,
          ...history.seen,
          ...(currency && { currency }),
          ...(application && { application }),
        });
    }
    return {
      ledgers: Object.fromEntries(ledgers),
      ...(former.size > 0 && { former_ledgers: Object.fromEntries(former) }),
    };
  }

  async byId(id: number, signal?: AbortSignal): Promise<Entry> {
    return this.#entries.get(id) ?? this.#adopt(await this.#recordOf(id, signal), `with id ${id}`);
  }

  /** Returns the newest ledger that is known to have had a name. */
  lastHolder(name: string): Entry | undefined {
    return [...this.#entries.values()].filter((entry) => entry.name === name).sort((a, b) => b.id - a.id)[0];
  }

  /** Returns the newest ledger that has launched under a name. One that runs can prove that without the provider. */
  async byName(name: string, signal?: AbortSignal): Promise<Entry> {
    const known = this.lastHolder(name);
    if (!known || known.id === 0) return known ?? this.#askProvider(name, signal);
    const race = (within: AbortSignal) =>
      Promise.any([this.#askProvider(name, within), this.#askHolder(known, within)]);
    const holder = scoped(race).catch(({ errors: [, cause] }: AggregateError) => {
      if (!(cause instanceof UnreachableError)) throw cause;
      const Unknown = cause instanceof NoLeaseError ? NoLeaseError : UnreachableError;
      const doubt = `nothing proves that the name ${name} has not passed to another ledger`;
      throw new Unknown(`${doubt}; to use the old one all the same, ask for ledger ${known.id}`, { cause });
    });
    return untilAborted(holder, signal);
  }

  /** A ledger that proves that it runs still has its name. */
  async #askHolder(known: Entry, signal: AbortSignal): Promise<Entry> {
    if (!this.#wasProviderSlow) await new Promise((resume) => setTimeout(resume, nameHedgeMs));
    signal.throwIfAborted();
    this.#wasProviderSlow = true;
    const { successor, nameHolder } = await known.prover.fate(signal).catch(async (unknown): Promise<Fate> => {
      // No name passes before a retirement.
      const hasKept = unknown instanceof NoLeaseError && (await known.prover.precedesRetirement(signal));
      if (hasKept) return { state: "running", nameHolder: known.id };
      throw unknown;
    });
    // Such a fate is kept for ever, and the name may have passed on again since.
    if (successor) throw new NoLeaseError(`ledger ${known.id} has been taken over`);
    return this.byId(nameHolder, signal);
  }

  /** Returns a ledger's own currency, which is the id of the first ledger of its line. */
  async currencyOf(entry: Entry, signal?: AbortSignal): Promise<number> {
    const { id, nodes, history } = entry;
    const askOwn = async (attempt: Attempt) => {
      const state = await history.state(attempt, "harbor-transfer", { origin: id, number: 1 });
      return state.get("b/port", undefined, readPort)?.Currency || id;
    };
    // The last nodes of a dead ledger serve its blocks, but may answer no query.
    const askProvider = async () => required(await this.#recordOf(id, signal), "ledger").currency;
    entry.currency ??= await nodes.askOnce(askOwn, signal).catch(askProvider);
    return entry.currency;
  }

  #recordOf(id: number, signal?: AbortSignal): Promise<LedgerRecord | undefined> {
    return this.provider.record({ id }, ({ record }) => record !== undefined && record.state !== "launching", signal);
  }

  /** Opening a running ledger waits for no block, so its name is as fresh as any plain read. All else takes a proof. */
  async #askProvider(name: string, signal?: AbortSignal): Promise<Entry> {
    const found = await this.provider.record(
      { name },
      ({ record, header }) =>
        record?.state === "running" &&
        !looksOld(header, oldNameAfterMs) &&
        record.id >= (this.lastHolder(name)?.id ?? 0),
      signal,
    );
    this.#wasProviderSlow = false;
    return this.#adopt(found, `named "${name}"`);
  }

  #adopt(record: LedgerRecord | undefined, sought: string): Entry {
    if (!record) throw new QueryError("not_found", `there is no ledger ${sought}`);
    const { id, name, slot, state, currency, application } = record;
    if (state === "launching") throw new Error(`ledger ${name} awaits its validators' approval`);
    return Object.assign(this.#entries.get(id) ?? this.#add(name, { id, slot, height: 0 }), { currency, application });
  }

  #add(name: string, known: Known): Entry {
    const { id, slot, currency, application } = known;
    const domain = { network: this.#trust.checkpoint.network, ledger_id: id };
    const history = new History(domain, this.#trust, this.provider, known);
    const source = { id, name, nodes: this.#nodesOf(name, slot, id), history };
    const entry = { ...source, slot, currency, application, prover: new FateProver(source, this.provider) };
    this.#entries.set(id, entry);
    return entry;
  }
}
