// Which ledger took over which. All is read from a query's proof, which shows absence too, and nothing from its answer.

import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressLength } from "./chain/address.js";
import { Reader } from "./chain/codec.js";
import type { SignedHeader } from "./chain/header.js";
import { provenEntries, provenKeys, provenValue } from "./chain/state.js";
import { briefly, findState, isLive, liveMs, newestOf, type Source } from "./newest.js";
import type { Attempt } from "./nodes.js";

/** The ledger that took over another, and the other's last block that counts. A takeover under version 2 of the rules has none. */
export interface Takeover {
  successor: number;
  lastHeight?: number;
}

/** A ledger's takeover, if it has had one, and the other ledgers that have launched under its name, newest first. */
interface Relatives {
  takeover?: Takeover;
  namesakes: number[];
}

export function keyOf(collection: string, id?: number): Uint8Array {
  const suffix = new Uint8Array(id === undefined ? 0 : 4);
  if (id !== undefined) new DataView(suffix.buffer).setUint32(0, id);
  return concatBytes(utf8ToBytes(`${collection}/`), suffix);
}

/** A part of a ledger's state, under a verified header. */
class ProvenState {
  constructor(
    readonly signed: SignedHeader,
    readonly proof: Uint8Array,
  ) {}

  get root(): string {
    return this.signed.header.state;
  }

  /** Gives nothing for an entry that is proven absent. */
  read(collection: string, id?: number): Reader | undefined {
    const value = provenValue(this.root, this.proof, keyOf(collection, id));
    return value && new Reader(value);
  }
}

/** Runs a query for the entries that it reads, in a state no older than a height. */
export async function prove({ history }: Source, attempt: Attempt, name: string, request: object, lowest = 0) {
  const answer = await attempt.service.query(
    { name, requestJson: JSON.stringify(request), prove: true, minHeight: BigInt(lowest) },
    attempt.options,
  );
  const signed = await history.believe(attempt, answer.block);
  if (signed.header.height < lowest) throw new Error(`it is behind height ${lowest}`);
  return new ProvenState(signed, answer.proof);
}

function hasLaunched(state: ProvenState, id: number): boolean {
  const record = state.read("a/ledger", id);
  const [, , stage] = [record?.uint(), record?.string(), record?.string()];
  return stage !== undefined && stage !== "launching";
}

/** Returns a retired ledger's `reported_height`: its newest block that the provider has read. The layout is ledgers.Record's in Go. */
function reportedHeightOf(state: ProvenState, id: number): number | undefined {
  const record = state.read("a/ledger", id);
  const [, , stage] = [record?.uint(), record?.string(), record?.string()];
  if (!record || stage !== "retired") return undefined;
  const skip = (numbers: number) => Array.from({ length: numbers }, () => record.uint());
  // Its terms, its bid, its slot and its launch come first.
  void [record.string(), skip(2)];
  void [record.raw(addressLength), skip(1), record.hash(), skip(2), record.list(() => record.string()), skip(3)];
  void [record.byte(), skip(2)];
  return record.uint();
}

/** Returns what a ledger has taken over, or asks to. */
function claimOf(state: ProvenState, id: number) {
  const claim = state.read("a/succession", id);
  if (!claim) return undefined;
  const [currency, , , predecessor] = [claim.uint(), claim.uint(), claim.uint(), claim.uint()];
  return { currency, predecessor };
}

/** Walks back from the newest ledger of a line. */
function takeoverOf(state: ProvenState, id: number): Takeover | undefined {
  let successor = state.read("a/heir", claimOf(state, id)?.currency ?? id)?.uint() ?? id;
  while (successor > id) {
    const predecessor = claimOf(state, successor)?.predecessor ?? 0;
    if (predecessor === id) return { successor, lastHeight: state.read("a/handover", successor)?.uint() };
    successor = predecessor;
  }
  return undefined;
}

/** A key of the index of names ends with the ledger's id, inverted. The ledger's own key gives the rest. */
function namesakesOf(state: ProvenState, id: number): number[] {
  const idIn = (key: Uint8Array) => ~new DataView(key.buffer, key.byteOffset).getUint32(key.length - 4) >>> 0;
  const index = bytesToHex(keyOf("a/ledger-name"));
  const own = provenEntries(state.root, state.proof).find(
    ({ key }) => bytesToHex(key).startsWith(index) && idIn(key) === id,
  );
  if (!own) throw new Error(`it does not show the name of ledger ${id}`);
  const all = provenKeys(state.root, state.proof, own.key.subarray(0, -4)).map(idIn);
  return all.filter((other) => other !== id && hasLaunched(state, other));
}

interface End {
  takeover?: Takeover;
  reached?: number;
}

/** The lines of ledgers in one network. */
export class Lineage {
  readonly #currencies = new Map([[0, 0]]);
  /** The last look for each ledger's successor, and until when it stands. */
  readonly #looks = new Map<number, { done: Promise<void>; until: number }>();

  constructor(
    readonly provider: Source,
    readonly sourceOf: (id: number, signal?: AbortSignal) => Promise<Source>,
  ) {}

  /** Returns a ledger's own currency, which is the id of the first ledger of its line. */
  async currencyOf(source: Source, signal?: AbortSignal): Promise<number> {
    const { id, nodes } = source;
    const askOwn = async (attempt: Attempt) => {
      const state = await prove(source, attempt, "harbor-transfer", { origin: id, number: 1 });
      return state.read("b/port")?.uint() || id;
    };
    // The last nodes of a dead ledger serve its blocks, but may answer no query.
    const askProvider = () => this.#ask(id, (state) => claimOf(state, id)?.currency ?? id, signal);
    const currency = this.#currencies.get(id) ?? (await nodes.askOnce(askOwn, signal).catch(askProvider));
    this.#currencies.set(id, currency);
    return currency;
  }

  /** Proves which relatives a ledger has, and that it has no other. */
  relativesOf({ id }: Source, signal?: AbortSignal): Promise<Relatives> {
    return this.#ask(id, (state) => ({ takeover: takeoverOf(state, id), namesakes: namesakesOf(state, id) }), signal);
  }

  /** Proves a ledger's takeover, and if it is retired, a height that it has reached. */
  endOf({ id }: Source, signal?: AbortSignal, hasNewest = false): Promise<End> {
    return this.#ask(
      id,
      (state) => ({ takeover: takeoverOf(state, id), reached: reportedHeightOf(state, id) }),
      signal,
      hasNewest,
    );
  }

  /** Is endOf for a caller that can go on without it. Seeking the newest block may take all of one brief look-up. */
  async endBriefly(source: Source, signal?: AbortSignal): Promise<End | undefined> {
    if ((await findState(this.provider, signal)) === "unreachable") return undefined;
    return briefly((brief) => this.endOf(source, brief, true), signal);
  }

  /**
   * Gives the provider a moment to prove a successor, since to a slow clock a stopped ledger's last block can seem
   * recent. Its answer or its silence then stands for as long as a block does. A caller with a signal does not ask:
   * that may be a deadline of any length, which a silent provider would use up.
   */
  async lookForSuccessor(source: Source, signal?: AbortSignal): Promise<void> {
    if (signal) return;
    const last = this.#looks.get(source.id);
    if (source.history.isTakenOver || (last && performance.now() < last.until)) return last?.done;
    const ask = async () => {
      const end = await this.endBriefly(source);
      if (end?.takeover) source.history.isTakenOver = true;
      look.until = performance.now() + liveMs;
    };
    const look = { done: ask(), until: Number.POSITIVE_INFINITY };
    this.#looks.set(source.id, look);
    return look.done;
  }

  async #ask<T>(id: number, find: (state: ProvenState) => T, signal?: AbortSignal, hasNewest = false): Promise<T> {
    const { provider } = this;
    // An old state would prove that there is no successor yet.
    if (!hasNewest && !isLive(provider)) await newestOf(provider, signal);
    const lowest = provider.history.highest;
    return provider.nodes.ask(async (attempt) => {
      const state = await prove(provider, attempt, "lineage", { id }, lowest);
      if (!hasLaunched(state, id)) throw new Error(`it does not show that ledger ${id} has launched`);
      return find(state);
    }, signal);
  }
}
