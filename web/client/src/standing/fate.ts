// Whether a ledger has ended or been taken over. Either the provider proves its record, or the ledger itself proves
// that it is within its lease, which ends before the provider can retire it. Both give the same answer, so the
// quicker one is taken.

import { readProgress } from "../chain/consumer.gen.js";
import { Moment, parseTime } from "../chain/time.js";
import { UnreachableError } from "../errors.js";
import type { Newest, Standing } from "../light/standing.js";
import { scoped, untilAborted } from "../nodes/waiting.js";
import type { Source } from "../verify/history.js";
import { required } from "../verify/messages.js";
import { Inquiry } from "./inquiry.js";
import type { LedgerRecord } from "./lineage.js";
import { proveNewest, reportedMaturityMs } from "./proof.js";
import type { Provider } from "./provider.js";

/** What has become of a ledger. */
export type Fate = Pick<LedgerRecord, "state" | "nameHolder" | "end" | "successor">;

/** The provider gave no proof, and the ledger's own nodes answer but show no block within its lease. */
export class NoLeaseError extends UnreachableError {}

/** How many blocks can be made and not yet final, as on a quick ledger. */
const mostStalled = 2;

/** Proves one ledger's fate and standing. A method throws UnreachableError if they stay unknown. */
export class FateProver {
  readonly #source: Source;
  readonly #provider: Provider;
  readonly #inquiry: Inquiry<Fate> = new Inquiry(
    () => scoped((signal) => this.#prove(proveNewest(this.#source, signal))),
    () => Math.min(...[this.#source, this.#provider.source].map(reportedMaturityMs)),
  );
  /** The fate, once nothing can change it. */
  #final: Fate | undefined;
  /** Where its own nodes have proven it to stand, after a takeover that recorded no end. */
  #stop: Standing | undefined;

  constructor(source: Source, provider: Provider) {
    [this.#source, this.#provider] = [source, provider];
    if (source.id === 0) this.#final = { state: "running", nameHolder: 0 };
  }

  /** Reports whether a proof that was made after some moment would still be in use. */
  isRecent(moment: Moment | undefined): boolean {
    return moment !== undefined && moment.ageMs <= this.#inquiry.keptMs;
  }

  /** Returns the fate as of a few seconds ago. A ledger on its way out may get a successor at any moment, so its fate is from after `since`. */
  async fate(signal?: AbortSignal, since = new Moment()): Promise<Fate> {
    const isUsable = ({ state }: Fate, began: Moment) => state === "running" || !began.isBefore(since);
    return this.#final ?? untilAborted(this.#inquiry.recent(isUsable), signal);
  }

  /** Reports whether the ledger has been halted too briefly to have been retired. Half of the least wait is slack for slow clocks. */
  async precedesRetirement(signal: AbortSignal): Promise<boolean> {
    const { nodes, history } = this.#source;
    if (history.hasEnded) return false;
    return nodes.ask(async (attempt) => {
      const state = await history.state(attempt, "supply", {});
      const { P, Settings, Retiring } = required(state.get("c/progress", undefined, readProgress), "lease");
      const now = Math.max(Date.now(), parseTime(state.signed.header.time));
      return !Retiring && now <= P.Time + Settings.TrustPeriod + Settings.MaturityPeriod / 2n;
    }, signal);
  }

  /** Is `fate`, where a successor always comes with an end. A takeover under version 2 of the rules recorded none. */
  async fateWithEnd(signal?: AbortSignal, since?: Moment): Promise<Fate> {
    const fate = await this.fate(signal, since);
    if (!fate.successor || fate.end) return fate;
    this.#stop ??= await this.standing(signal);
    return { ...fate, end: this.#stop };
  }

  /** Returns the standing as of this call. */
  standing(signal?: AbortSignal): Promise<Standing> {
    const prove = async (within: AbortSignal): Promise<Standing> => {
      const newest = proveNewest(this.#source, within);
      newest.catch(() => {}); // The nodes of a ledger that has ended may be gone.
      const fate = this.#final ?? (await this.#inquiry.start(() => this.#prove(newest)).catch(() => undefined));
      if (!fate?.end) return (await newest).standing;
      return { state: "ended", ...fate.end, ...(fate.successor && { successor: fate.successor }) };
    };
    return untilAborted(scoped(prove), signal);
  }

  #prove(newest: Promise<Newest>): Promise<Fate> {
    return scoped(async (signal) => {
      try {
        return await Promise.any([this.#proveRecord(signal), newest.then((it) => this.#proveLease(it, signal))]);
      } catch (failures) {
        const [cause, own] = (failures as AggregateError).errors as unknown[];
        if (!(cause instanceof UnreachableError)) throw cause;
        const Unknown = own instanceof NoLeaseError ? NoLeaseError : UnreachableError;
        const reasons = `${own instanceof Error ? own.message : own}, and ${cause.message}`;
        throw new Unknown(`it is unknown whether ${this.#source.name} has ended: ${reasons}`, { cause });
      }
    });
  }

  async #proveRecord(signal: AbortSignal): Promise<Fate> {
    const { id } = this.#source;
    const record = await this.#provider.record({ id }, (plain) => plain.record?.successor !== undefined, signal);
    if (!record) throw new Error(`the provider has no ledger ${id}; check that the profile is of this network`);
    this.#source.history.endAt(record.end);
    if (record.successor) this.#final = record;
    return record;
  }

  /**
   * A block of the lease can stall, and become final after a takeover. So if the clock says that the lease is over, only
   * a block that was made after the nonce will do. That is any from the height `newFrom` on.
   */
  async #proveLease(newest: Newest, signal: AbortSignal, newFrom = newest.header.height + mostStalled): Promise<Fate> {
    const { standing, header, holdsNonce } = newest;
    const { id, nodes, history } = this.#source;
    if (standing.state !== "running") throw new NoLeaseError("it shows no new block");
    const ageMs = Date.now() - parseTime(header.time);
    const isNew = holdsNonce || header.height >= newFrom || ageMs < this.#inquiry.keptMs;
    // Only a block within the lease may hold transactions.
    if (isNew && header.tx_count > 0) return { state: "running", nameHolder: id };
    const { timeMs, progress } = await nodes.ask(async (attempt) => {
      const state = await history.state(attempt, "supply", {}, header.height);
      const progress = required(state.get("c/progress", undefined, readProgress), "lease");
      return { timeMs: BigInt(parseTime(state.signed.header.time)), progress };
    }, signal);
    const { P, Settings, Retiring, RetireAt } = progress;
    const isOverAt = (ms: bigint) => ms > P.Time + Settings.TrustPeriod || (Retiring && ms > RetireAt);
    if (isOverAt(timeMs)) throw new NoLeaseError("its lease has run out");
    if (!isNew && isOverAt(BigInt(Date.now()))) {
      const next = await proveNewest(this.#source, signal);
      if (next.header.height <= header.height) throw new NoLeaseError("it shows no new block");
      return this.#proveLease(next, signal, newFrom);
    }
    return { state: Retiring ? "retiring" : "running", nameHolder: id };
  }
}
