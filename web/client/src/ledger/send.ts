import { bytesToHex } from "@noble/hashes/utils.js";
import { ArgumentError } from "../application/schema.js";
import { decodeResult } from "../chain/result.js";
import { isAsSigned } from "../chain/signing.js";
import { parseTime } from "../chain/time.js";
import { bodyOf, expiryOf, maxLifetimeMs, type Transaction } from "../chain/transaction.js";
import {
  AfterFailedError,
  CheckpointTooOldError,
  ExpiredError,
  RefusedError,
  UndecidedError,
  VoidError,
} from "../errors.js";
import type { CertifiedHeader, ProvenResult } from "../gen/harbor/v1/chain_pb.js";
import type { Refusal } from "../gen/harbor/v1/ledger_pb.js";
import { makeReceipt, type Receipt, withMemo } from "../light/receipt.js";
import { type Attempt, backOff, checkServes, type Nodes } from "../nodes/nodes.js";
import { briefly, untilAborted } from "../nodes/waiting.js";
import { watch } from "../nodes/watch.js";
import type { Block, History, Source } from "../verify/history.js";
import { provenResultOf } from "../verify/messages.js";
import type { LastChance } from "./kept.js";

/** A node that seems well is left once it has held a transaction this long, and so many blocks have passed it by. */
const neglectedMs = 2000;
const neglectedBlocks = 3n;

/** Refusals that speak of one node or one moment, and not of the transaction, whose ledger Ledger.send has checked. */
const passingRefusals = new Set(["pool_full", "catching_up", "expired", "expires_too_soon", "wrong_ledger"]);

/** What a search of blocks shows of a transaction. */
type Finding = Receipt | "expired" | "not up to the last";

/** What a dispatch cannot learn from the nodes that it sends to. */
interface Checks {
  /** Throws an ArgumentError if the ledger would misread the transaction. */
  checkForms(signal: AbortSignal): Promise<void>;
  /** Gives how far to search for the transaction, if its time has passed on a retired ledger. */
  findLastChance(signal: AbortSignal): Promise<LastChance | undefined>;
}

/** One transaction on its way. It stays with a node that is alive and current, and otherwise goes to the next. */
export class Dispatch {
  /** Whether a node took the transaction, or says what it would say of one saved long ago. Then no refusal ends the dispatch. */
  #mayBeHeld = false;
  /** The tries that may have handed it to a node. Only its own answer closes one, since a URL may lead to many nodes. */
  readonly #unanswered = new Set<Attempt>();
  readonly #refusals = new Map<unknown, Refusal>();
  /** The nodes that refused the connection, or served another ledger, at their last try. */
  readonly #absent = new Set<unknown>();
  /** How often nodes have fallen silent, and have kept the transaction too long. Each makes the next wait longer. */
  #silences = 0;
  #neglects = 0;
  /** Whether a node holds it now, or it has ended. Its followers wait for that, so a chain arrives head first. */
  #isAhead = false;
  readonly #followers = new Set<() => void>();
  /** Aborts when it is proven never to succeed. */
  readonly #failure = new AbortController();
  #hasExpired = false;

  readonly ledger: string;
  readonly nodes: Nodes;
  readonly history: History;

  constructor(
    source: Source,
    readonly tx: Transaction,
    readonly checks: Checks,
  ) {
    ({ name: this.ledger, nodes: this.nodes, history: this.history } = source);
  }

  /** Returns the receipt, or throws as Ledger.send describes. */
  async run(predecessor: Dispatch | undefined, signal?: AbortSignal): Promise<Receipt> {
    try {
      const receipt = await this.#persist(predecessor, signal);
      if (receipt.status === "failed") this.#failure.abort();
      return withMemo(receipt, bodyOf(this.tx.bytes));
    } catch (error) {
      // Other bytes, or another network, give an id that nobody signed, and its absence says nothing of the payment.
      if ((isFinal(error) || error instanceof VoidError) && !isAsSigned(this.tx)) {
        const advice =
          "it was altered or signed for another network, so look for the original before you sign a new one";
        throw new UndecidedError(this.tx.id, new Error("its signatures do not hold"), advice);
      }
      this.#hasExpired = error instanceof ExpiredError;
      if (isFinal(error)) this.#failure.abort();
      throw error;
    } finally {
      this.#letFollowersGo();
    }
  }

  async #persist(predecessor: Dispatch | undefined, cancelled?: AbortSignal): Promise<Receipt> {
    const deadline =
      Math.max(Math.min(this.tx.expiryMs, Date.now() + maxLifetimeMs), Date.now()) + this.nodes.patienceMs;
    const doomed = predecessor ? predecessor.#failure.signal : undefined;
    const signal = AbortSignal.any([cancelled, doomed].filter((one) => one !== undefined));
    await this.#awaitCheckOfForms(deadline, signal);
    let cause: unknown;
    for (let tries = 1; Date.now() < deadline && !(cause instanceof CheckpointTooOldError); tries++) {
      if (predecessor) await predecessor.#awaitAhead(signal);
      if (signal.aborted) break;
      const attempt = this.nodes.attempt(signal);
      this.#absent.delete(attempt.service);
      try {
        const receipt = await this.#offer(attempt);
        if (receipt) return receipt;
      } catch (error) {
        if (isFinal(error)) throw error;
        if (signal.aborted) break;
        cause = error;
        this.#silences++;
        if (neverLeft(error)) {
          this.#unanswered.delete(attempt);
          this.#absent.add(attempt.service);
        }
      }
      this.#isAhead = false;
      const refusal = this.#lastingRefusal(tries);
      // One look for each round of the nodes is enough. The clock may be slow, so one also comes before giving up.
      const isDue = Date.now() > this.tx.expiryMs && (tries - 1) % this.nodes.count === 0;
      const saved = (isDue || refusal?.code === "halted") && (await this.#settleIfEnded(signal));
      if (saved) return saved;
      if (refusal) throw new RefusedError(refusal.code, refusal.detail);
      this.nodes.moveOn(attempt);
      await this.nodes.pauseAfter(tries);
    }
    if (predecessor && doomed?.aborted) throw new AfterFailedError(this.tx.id, predecessor.#hasExpired);
    const saved = !signal.aborted && (await this.#settleIfEnded(signal));
    if (saved) return saved;
    throw new UndecidedError(this.tx.id, cancelled?.reason ?? cause);
  }

  /** Waits through an outage as the send itself would. It returns once the check has passed, or the signal aborts. */
  async #awaitCheckOfForms(deadline: number, signal: AbortSignal): Promise<void> {
    for (;;) {
      try {
        return await this.checks.checkForms(signal);
      } catch (error) {
        if (error instanceof ArgumentError) throw error;
        if (signal.aborted) return;
        if (Date.now() >= deadline || error instanceof CheckpointTooOldError)
          throw new UndecidedError(this.tx.id, error);
        await this.nodes.rest();
      }
    }
  }

  /** Returns a refusal once enough nodes have given one, and none may hold the transaction. */
  #lastingRefusal(tries: number): Refusal | undefined {
    if (this.#mayBeHeld || this.#unanswered.size > 0) return undefined;
    const refusals = [...this.#refusals.values()];
    const verdicts = refusals.filter(({ code }) => code !== "halted");
    if (verdicts.length > 1) return verdicts[0];
    // A halt keeps pools as they are, and only the node that holds a transaction from an earlier send knows of it.
    const isHalted = refusals.length > verdicts.length;
    const isHeard = (service: unknown) => this.#refusals.has(service) || this.#absent.has(service);
    return (isHalted ? this.nodes.services.every(isHeard) : tries >= this.nodes.count) ? refusals[0] : undefined;
  }

  async #noteRefusal(attempt: Attempt, refusal: Refusal): Promise<void> {
    this.#unanswered.delete(attempt);
    if (refusal.code === "expired") this.#mayBeHeld = true;
    if (refusal.code === "wrong_ledger") this.#absent.add(attempt.service);
    if (passingRefusals.has(refusal.code)) return;
    // A node of another network finds every signature bad.
    if (refusal.code === "bad_signature") await checkServes(attempt, this.history.domain);
    this.#refusals.set(attempt.service, refusal);
  }

  async #awaitAhead(signal: AbortSignal): Promise<void> {
    if (this.#isAhead || signal.aborted) return;
    // The caller looks at the signal itself.
    await untilAborted(new Promise<void>((resume) => this.#followers.add(resume)), signal).catch(() => {});
  }

  #letFollowersGo(): void {
    this.#isAhead = true;
    for (const resume of this.#followers) resume();
    this.#followers.clear();
  }

  /** Stays with one node for as long as that is worth it. */
  async #offer(attempt: Attempt): Promise<Receipt | undefined> {
    const [started, patienceMs] = [Date.now(), backOff(neglectedMs, this.#neglects)];
    let firstHeight: bigint | undefined;
    this.#unanswered.add(attempt);
    for await (const progress of watch(attempt, this.tx.bytes, Math.floor(this.#silences / this.nodes.count))) {
      const [[refusal], [group]] = [progress.refusals, progress.receipts];
      if (!refusal) this.#mayBeHeld = true;
      else await this.#noteRefusal(attempt, refusal);
      if (group) return this.#believe(attempt, this.tx.id, group.block, group.results[0]);
      if (progress.timeMs > this.tx.expiryMs || refusal?.code === "expired") return this.#settle(attempt, this.tx.id);
      if (refusal?.code === "after_failed") await this.#checkPredecessor(attempt);
      if (refusal || progress.catchingUp || progress.dropped.length > 0) break;
      this.#letFollowersGo();
      firstHeight ??= progress.height;
      // If no blocks pass, the ledger may have stalled, and then a copy would not help.
      const isPassedBy = progress.height >= firstHeight + neglectedBlocks;
      // Only the first node is left on its own word: if leaders censor, every node says that it is stranded.
      const isStranded = progress.stranded && this.#neglects === 0 && this.nodes.count > 1;
      if (isStranded || Date.now() - started > (isPassedBy ? patienceMs : 3 * patienceMs)) {
        this.#neglects++;
        break;
      }
    }
    return undefined;
  }

  async #believe(attempt: Attempt, id: string, block?: CertifiedHeader, proven?: ProvenResult): Promise<Receipt> {
    const result = proven && provenResultOf(proven);
    if (result?.id !== id) throw new Error("it sent the receipt of another transaction");
    return makeReceipt(this.ledger, await this.history.believe(attempt, block), result);
  }

  /** Throws AfterFailedError if the node can prove its word that the predecessor failed or expired. */
  async #checkPredecessor(attempt: Attempt): Promise<void> {
    const { id, after } = this.tx;
    if (!after) return;
    const { status, block, result } = await attempt.service.getTransaction({ id: after }, attempt.options);
    if (!block && status !== "expired") return;
    try {
      const receipt = await (block ? this.#believe(attempt, after, block, result) : this.#settle(attempt, after));
      if (receipt.status === "succeeded") return;
    } catch (error) {
      throw error instanceof ExpiredError ? new AfterFailedError(id, true) : error;
    }
    throw new AfterFailedError(id);
  }

  /** Decides the transaction on a ledger that will never have a block later than its expiry. */
  async #settleIfEnded(signal: AbortSignal): Promise<Receipt | undefined> {
    const { id } = this.tx;
    const decide = async (): Promise<Finding | undefined> => {
      const last = await this.checks.findLastChance(signal);
      if (!last) return undefined;
      let found = await this.#search(id, signal, last.height);
      if (found !== "not up to the last") return found;
      if (last.isClosed) return "expired";
      // Blocks that were given up can only make the answer more exact, so silent nodes get a moment and no more.
      await briefly(async (brief) => {
        found = await this.#searchFrom(last.height + 1, id, brief);
      }, signal);
      return found;
    };
    // Without a proof it only stays open.
    const found = await decide().catch(() => undefined);
    if (typeof found === "string") throw found === "expired" ? new ExpiredError(id) : new VoidError(id);
    return found;
  }

  async #settle(attempt: Attempt, id: string): Promise<Receipt> {
    const found = await this.#search(id, attempt.options.signal).catch((cause: unknown) => {
      // Another node's refused connection must not pass for this one's.
      throw cause instanceof CheckpointTooOldError ? cause : new Error(`no node proves its expiry: ${cause}`);
    });
    if (typeof found === "string") throw new ExpiredError(id);
    return found;
  }

  // No node's word counts here, or one lie could make a user pay twice. This reads the results of every block that
  // could hold the transaction, up to a final one that is later than its expiry, or past the last that counts.
  async #search(id: string, signal?: AbortSignal, last?: number): Promise<Finding> {
    const [{ nodes, history }, validMs] = [this, expiryOf(id) - maxLifetimeMs];
    const final = last && (await nodes.askOnce((attempt) => history.header(attempt, last), signal));
    if (last === 0 || (final && parseTime(final.header.time) < validMs)) return "not up to the last";
    const first = await nodes.askOnce((attempt) => history.firstSince(attempt, validMs), signal);
    return this.#searchFrom(first, id, signal, last);
  }

  async #searchFrom(first: number, id: string, signal?: AbortSignal, last?: number): Promise<Finding> {
    for (let height = first; height <= (last ?? height); ) {
      const from = height;
      const { blocks, finding, attempt } = await this.nodes.askOnce(async (attempt) => {
        const blocks = await this.history.blocks(attempt, from, { last });
        if (blocks.length > 0) return { blocks, finding: await this.#findIn(blocks, id, attempt), attempt };
        throw new Error("it has no block that is later than the expiry");
      }, signal);
      if (this.history.stopsShort(blocks)) this.nodes.moveOn(attempt);
      if (finding) return finding;
      height += blocks.length;
    }
    return "not up to the last";
  }

  async #findIn(blocks: readonly Block[], id: string, attempt: Attempt): Promise<Finding | undefined> {
    for (const block of blocks) {
      if (parseTime(block.header.time) > expiryOf(id)) return "expired";
      // A result starts with its transaction's id.
      const index = block.results.findIndex((result) => bytesToHex(result.subarray(0, 32)) === id);
      const found = block.results[index];
      if (!found) continue;
      const signed = await this.history.believe(attempt, block.unchecked);
      return makeReceipt(this.ledger, signed, { ...decodeResult(found), index, proof: block.tree.prove(index) });
    }
    return undefined;
  }
}

/** Reports whether a request failed for want of a connection. Browsers do not tell. */
function neverLeft(error: unknown): boolean {
  return error instanceof Error && (("code" in error && error.code === "ECONNREFUSED") || neverLeft(error.cause));
}

function isFinal(error: unknown): boolean {
  return error instanceof ExpiredError || error instanceof AfterFailedError;
}
