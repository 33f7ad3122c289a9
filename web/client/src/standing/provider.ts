import type { Header } from "../chain/header.js";
import { readTip } from "../chain/provider.gen.js";
import { Moment } from "../chain/time.js";
import type { Newest } from "../light/standing.js";
import type { Attempt } from "../nodes/nodes.js";
import { briefly, untilAborted } from "../nodes/waiting.js";
import type { Source } from "../verify/history.js";
import { latestHeader } from "../verify/latest.js";
import type { Link } from "../verify/link.js";
import type { Guarantor } from "../verify/trust.js";
import { Inquiry } from "./inquiry.js";
import { holderOf, type LedgerRecord, recordOf } from "./lineage.js";
import { proveNewest } from "./proof.js";

const renewEveryMs = 60_000;

/** Names a ledger. */
type Wanted = { id: number } | { name: string };

/** The provider's record of a ledger, or its proven absence, under one of the provider's headers. */
interface Reading {
  record: LedgerRecord | undefined;
  header: Header;
}

/** What the provider proves about the other ledgers. */
export class Provider implements Guarantor {
  readonly #newest: Inquiry<Newest>;
  #renewed: Moment | undefined;

  constructor(readonly source: Source) {
    this.#newest = new Inquiry(() => proveNewest(source));
  }

  /** Reads a record plainly. A retirement, an end or a successor in it is true for ever. Their absence may be old. */
  readOnce(id: number, signal?: AbortSignal): Promise<Reading> {
    return this.source.nodes.askOnce((attempt) => this.#readAt(attempt, { id }), signal);
  }

  async #readAt(attempt: Attempt, wanted: Wanted): Promise<Reading> {
    const { history } = this.source;
    const state = await history.state(attempt, "lineage", wanted, history.highest);
    const id = "id" in wanted ? wanted.id : holderOf(state, wanted.name);
    return { record: id === undefined ? undefined : recordOf(state, id), header: state.signed.header };
  }

  /**
   * Returns a ledger's record as of this call or later, or nothing if it has none. That takes a proof of the provider's
   * standing, unless a plain reading already tells the caller enough.
   */
  async record(wanted: Wanted, isEnough: (plain: Reading) => boolean, signal?: AbortSignal) {
    const read = () => this.source.nodes.ask((attempt) => this.#readAt(attempt, wanted), signal);
    const plain = await read();
    if (isEnough(plain)) return plain.record;
    // No later reading is from below the block that this proves.
    await proveNewest(this.source, signal);
    return (await read()).record;
  }

  /** Returns the provider's standing as of a few seconds ago. */
  recent(signal?: AbortSignal): Promise<Newest> {
    return untilAborted(this.#newest.recent(), signal);
  }

  async isLiable(madeAt: number, signal?: AbortSignal): Promise<boolean> {
    const isAboveHorizon = () => madeAt >= this.source.history.maturedThrough;
    // Any header can show that a set has been paid. Only the newest shows that it has not.
    if (isAboveHorizon()) await this.recent(signal);
    return isAboveHorizon();
  }

  tipOf(id: number, signal?: AbortSignal): Promise<Link | undefined> {
    const { nodes, history } = this.source;
    return nodes.ask(async (attempt) => {
      const tip = (await history.state(attempt, "tip", { id }, history.highest)).get("a/tip", id, readTip);
      return tip && { height: Number(tip.Height), hash: tip.Hash };
    }, signal);
  }

  async renewCheckpoint(signal?: AbortSignal): Promise<void> {
    const everyMs = Math.min(renewEveryMs, this.source.history.trust.trustForMs / 8);
    if (this.#renewed && this.#renewed.ageMs < everyMs) return;
    this.#renewed = new Moment();
    // The checkpoint is still good, and this is tried again.
    await briefly((brief) => latestHeader(this.source, brief), signal);
  }
}
