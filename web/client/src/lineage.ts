// Which ledger took over which. A node's answer only says where to look: the entries of state that it read are proven.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Reader } from "./chain/codec.js";
import { provenValue } from "./chain/state.js";
import type { History } from "./history.js";
import type { Attempt, Nodes } from "./nodes.js";

/** How long the provider gets for a question that can be put again later. Consumers run on while it is down. */
export const briefMs = 2000;

/** Where one ledger is read. */
export interface Source {
  id: number;
  name: string;
  nodes: Nodes;
  history: History;
}

/** What the provider's `lineage` query says, as far as it is used. */
interface Hint {
  successor?: { id: number };
  namesakes: { id: number }[];
}

/** The ledger that took over another, and the other's last block that counts. A takeover under version 2 of the rules has none. */
export interface Takeover {
  successor: number;
  lastHeight?: number;
}

function keyOf(collection: string, id?: number): Uint8Array {
  const suffix = new Uint8Array(id === undefined ? 0 : 4);
  if (id !== undefined) new DataView(suffix.buffer).setUint32(0, id);
  return concatBytes(utf8ToBytes(`${collection}/`), suffix);
}

/** Runs a query, and returns a reader of the entries that it proves. That gives nothing for one that is proven absent. */
async function prove({ history }: Source, attempt: Attempt, name: string, request: object) {
  const answer = await attempt.service.query(
    { name, requestJson: JSON.stringify(request), prove: true },
    attempt.options,
  );
  const { header } = await history.believe(attempt, answer.block);
  return (key: Uint8Array) => {
    const value = provenValue(header.state, answer.proof, key);
    return value && new Reader(value);
  };
}

/** The lines of ledgers in one network. */
export class Lineage {
  readonly #currencies = new Map([[0, 0]]);

  constructor(
    readonly provider: Source,
    readonly sourceOf: (id: number, signal?: AbortSignal) => Promise<Source>,
  ) {}

  /** Returns a ledger's own currency, which is the id of the first ledger of its line. */
  async currencyOf(source: Source, signal?: AbortSignal): Promise<number> {
    const { id, nodes } = source;
    const askOwn = async (attempt: Attempt) => {
      const read = await prove(source, attempt, "harbor-transfer", { origin: id, number: 1 });
      return read(keyOf("b/port"))?.uint() || id;
    };
    // The last nodes of a dead ledger serve its blocks, but may answer no query.
    const askProvider = async () => (await this.#claimOf(id, signal))?.currency ?? id;
    const currency = this.#currencies.get(id) ?? (await nodes.askOnce(askOwn, signal).catch(askProvider));
    this.#currencies.set(id, currency);
    return currency;
  }

  /** Returns what the provider says of a ledger's relatives, on one node's word. */
  hint(id: number, signal?: AbortSignal): Promise<Hint> {
    return this.provider.nodes.ask(async ({ service, options }) => {
      const answer = await service.query({ name: "lineage", requestJson: JSON.stringify({ id }) }, options);
      if (answer.failure) throw new Error(answer.detail);
      return JSON.parse(answer.answerJson) as Hint;
    }, signal);
  }

  /** Proves that a ledger's launch takes over another. */
  async takeover(predecessor: number, successor: number, signal?: AbortSignal): Promise<Takeover> {
    const claim = await this.#claimOf(successor, signal);
    if (claim?.predecessor !== predecessor) {
      throw new Error(`a node of the provider falsely named ledger ${successor} as the successor of ${predecessor}`);
    }
    return { successor, lastHeight: claim.lastHeight };
  }

  #claimOf(id: number, signal?: AbortSignal) {
    return this.provider.nodes.ask(async (attempt) => {
      const read = await prove(this.provider, attempt, "lineage", { id });
      // Otherwise a state from before the launch would show that it took over nothing.
      if (!read(keyOf("a/ledger", id))) throw new Error(`it does not know ledger ${id}`);
      const claim = read(keyOf("a/succession", id));
      if (!claim) return undefined;
      const [currency, , , predecessor] = [claim.uint(), claim.uint(), claim.uint(), claim.uint()];
      return { currency, predecessor, lastHeight: read(keyOf("a/handover", id))?.uint() };
    }, signal);
  }
}
