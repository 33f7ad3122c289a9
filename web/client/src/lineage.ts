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

/** A ledger's takeover, if it has had one, and the other ledgers that have launched under its name, newest first. */
interface Relatives extends Pick<Hint, "namesakes"> {
  takeover?: Takeover;
}

async function askHint({ service, options }: Attempt, id: number): Promise<Hint> {
  const answer = await service.query({ name: "lineage", requestJson: JSON.stringify({ id }) }, options);
  if (answer.failure) throw new Error(answer.detail);
  return JSON.parse(answer.answerJson) as Hint;
}

export function keyOf(collection: string, id?: number): Uint8Array {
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

/** Returns the name in the provider's record of a ledger, if that has launched. */
function launchedName(read: (key: Uint8Array) => Reader | undefined, id: number): string | undefined {
  const record = read(keyOf("a/ledger", id));
  const [, name, state] = [record?.uint(), record?.string(), record?.string()];
  return state === "launching" ? undefined : name;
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
    const askProvider = () =>
      this.provider.nodes.ask(async (attempt) => (await this.#claimOf(attempt, id))?.currency ?? id, signal);
    const currency = this.#currencies.get(id) ?? (await nodes.askOnce(askOwn, signal).catch(askProvider));
    this.#currencies.set(id, currency);
    return currency;
  }

  /** Returns what the provider says of a ledger's relatives, on one node's word. */
  hint(id: number, signal?: AbortSignal): Promise<Hint> {
    return this.provider.nodes.ask((attempt) => askHint(attempt, id), signal);
  }

  /** Is hint with proof of each relative. A node can keep quiet about one, but loses its turn if it names a false one. */
  relativesOf({ id, name }: Source, signal?: AbortSignal): Promise<Relatives> {
    return this.provider.nodes.ask(async (attempt) => {
      const { successor, namesakes } = await askHint(attempt, id);
      const read = await prove(this.provider, attempt, "lineage", { id });
      for (const other of namesakes) {
        if (launchedName(read, other.id) !== name)
          throw new Error(`it falsely gave ledger ${other.id} the name ${name}`);
      }
      if (!successor) return { namesakes };
      const claim = await this.#claimOf(attempt, successor.id);
      if (claim?.predecessor !== id)
        throw new Error(`it falsely named ledger ${successor.id} as the successor of ${id}`);
      return { namesakes, takeover: { successor: successor.id, lastHeight: claim.lastHeight } };
    }, signal);
  }

  /** Proves what a ledger has taken over. */
  async #claimOf(attempt: Attempt, id: number) {
    const read = await prove(this.provider, attempt, "lineage", { id });
    // A launch that waits may claim anything, and a state from before it would show that it took over nothing.
    if (!launchedName(read, id)) throw new Error(`it does not show that ledger ${id} has launched`);
    const claim = read(keyOf("a/succession", id));
    if (!claim) return undefined;
    const [currency, , , predecessor] = [claim.uint(), claim.uint(), claim.uint(), claim.uint()];
    return { currency, predecessor, lastHeight: read(keyOf("a/handover", id))?.uint() };
  }
}
