import type * as api from "./api.js";
import { Reader } from "./chain/codec.js";
import { type Domain, type SignedHeader, verifyCertificate } from "./chain/header.js";
import { ValidatorSet } from "./chain/set.js";
import { provenValue } from "./chain/state.js";
import { parseTime } from "./chain/time.js";
import { CheckpointTooOldError, UnreachableError } from "./errors.js";
import { advance, type Checkpoint, type FetchHeader, merge, OldSetError, verifyLiable } from "./light.js";
import { keyOf } from "./lineage.js";
import { type Link, Links, milestoneIn } from "./link.js";
import { required, signedHeaderOf } from "./messages.js";
import { isRecent } from "./newest.js";
import type { Attempt, Nodes } from "./nodes.js";

/** How old a provider's header may be and still say who is liable. */
const horizonWithinMs = 60_000;
/** How long every node of the provider is waited for, once one has shown no recent header. */
const surveyMs = 3000;
/** How long the provider is waited for where the client can do without it. */
const briefMs = 1200;
/** Keeps the proven blocks of a profile under 80 KB of JSON. */
const mostProvenBlocks = 1024;

/** Runs a read on one of a ledger's nodes, or on each in turn. */
export type Via = <T>(read: (attempt: Attempt) => Promise<T>) => Promise<T>;

function brief(signal?: AbortSignal, limitMs = briefMs): AbortSignal {
  const timeout = AbortSignal.timeout(limitMs);
  // Node 20 collects a timeout that has no listener of its own, and then it never fires.
  timeout.addEventListener("abort", () => {});
  return signal ? AbortSignal.any([timeout, signal]) : timeout;
}

/** Holds a client's checkpoint, and moves it forward with each header that it verifies. */
export class Trust {
  #checkpoint: Checkpoint;
  #lastSet: ValidatorSet;
  #provenBlocks: readonly string[];
  #renewedAt = 0;
  readonly #links = new Links();
  readonly #trustForMs: number;
  readonly #provider: Nodes;

  /** A `trustForMs` of 0 is for ever. */
  constructor(checkpoint: Checkpoint, trustForMs: number, provider: Nodes, provenBlocks: readonly string[] = []) {
    this.#checkpoint = checkpoint;
    this.#provenBlocks = provenBlocks;
    this.#lastSet = new ValidatorSet(checkpoint.validators);
    this.#trustForMs = trustForMs;
    this.#provider = provider;
  }

  /** The newest checkpoint. */
  get checkpoint(): Checkpoint {
    return this.#checkpoint;
  }

  /** What Profile.proven_blocks is now. */
  get provenBlocks(): readonly string[] {
    return this.#provenBlocks;
  }

  /**
   * Proves that a header is final on a ledger. It calls nodes only if the set has moved far. A set that has been
   * replaced is believed while it is liable, and after that its header only as the ledger's tip, or by a link to
   * one that is believed.
   */
  async verify(ledgerId: number, signed: SignedHeader, via: Via, signal?: AbortSignal): Promise<void> {
    // The link needs no provider, so one that is slow or down is waited for only if the link fails.
    const started = Date.now();
    try {
      await this.#verifySigners(ledgerId, signed, signal, true);
    } catch (doubt) {
      signal?.throwIfAborted();
      if (!(doubt instanceof OldSetError)) throw doubt;
      const hurried = Date.now() - started >= briefMs;
      const hash = await this.linkedHash(ledgerId, signed.header.height, via).catch(async (cause: unknown) => {
        signal?.throwIfAborted();
        if (!hurried) throw new Error(`${doubt.message}; and nothing links it to a newer header: ${cause}`, { cause });
        await this.#verifySigners(ledgerId, signed, signal, false);
        return signed.certificate.block;
      });
      if (hash !== signed.certificate.block) {
        throw new Error("the header is forged: its validators have been replaced, and the ledger has another block");
      }
    }
    if (ledgerId !== 0) await this.#renew(signal);
  }

  /** Is verify for a receipt's header, which for a set that has been replaced needs nodes only once. */
  async verifyReceiptHeader(signed: SignedHeader, via: Via, signal?: AbortSignal): Promise<void> {
    const [{ ledger_id }, hash] = [signed.header, signed.certificate.block];
    try {
      await this.#advance(ledger_id, signed, signal);
      if (ledger_id !== 0) await this.#renew(signal);
    } catch (doubt) {
      if (!(doubt instanceof OldSetError)) throw doubt;
      if (this.#provenBlocks.includes(hash)) return;
      await this.verify(ledger_id, signed, via, signal);
      this.#provenBlocks = [...new Set([...this.#provenBlocks, hash])].slice(-mostProvenBlocks);
    }
  }

  /** Verifies a header that a node sent. */
  async believe(domain: Domain, attempt: Attempt, message: api.CertifiedHeader | undefined): Promise<SignedHeader> {
    const signed = await this.#withSigners(attempt, required(message, "block"));
    await this.verify(domain.ledger_id, signed, (read) => read(attempt), attempt.options.signal);
    return signed;
  }

  /** Returns the hash that a ledger has at a height, which at 0 is that of its genesis. */
  linkedHash(ledgerId: number, height: number, via: Via): Promise<string> {
    return via((attempt) =>
      this.#links.hashAt(ledgerId, height, attempt, async () => {
        const { block, proof } = await attempt.service.getMilestone({ height: BigInt(height) }, attempt.options);
        const anchor = await this.#withSigners(attempt, required(block, "block"));
        try {
          await this.#verifySigners(ledgerId, anchor, attempt.options.signal, false);
        } catch (doubt) {
          // The node may hold blocks that the provider never read, and for which nobody vouches any more.
          const tip = doubt instanceof OldSetError && (await this.#tip(ledgerId, attempt.options.signal));
          if (tip && tip.height >= height) return tip;
          throw doubt;
        }
        if (anchor.header.height < height) throw new Error(`its newest block is ${anchor.header.height}`);
        const newest = { height: anchor.header.height, hash: anchor.certificate.block };
        return milestoneIn(anchor.header.state, proof, height) ?? newest;
      }),
    );
  }

  async #advance(ledgerId: number, signed: SignedHeader, signal?: AbortSignal): Promise<void> {
    if (this.#isOlderThan(this.#trustForMs)) throw new CheckpointTooOldError();
    const next = await this.#withProvider((fetch) => advance(this.#checkpoint, ledgerId, signed, fetch), signal);
    this.#checkpoint = merge(this.#checkpoint, next);
  }

  async #verifySigners(ledgerId: number, signed: SignedHeader, signal: AbortSignal | undefined, hurried: boolean) {
    try {
      await this.#advance(ledgerId, signed, signal);
    } catch (doubt) {
      // The provider's own newest set is never older than a checkpoint.
      if (!(doubt instanceof OldSetError) || ledgerId === 0) throw doubt;
      const within = hurried ? brief(signal) : signal;
      await this.#verifyLiable(signed, within).catch(async (cause: unknown) => {
        if ((await this.#tip(ledgerId, within))?.hash === signed.certificate.block) return;
        throw cause instanceof OldSetError ? cause : new OldSetError(`, and are not shown to be liable: ${cause}`);
      });
    }
  }

  async #verifyLiable(signed: SignedHeader, signal?: AbortSignal): Promise<void> {
    const horizon = await this.#horizon(signal);
    await this.#withProvider((fetch) => verifyLiable(this.#checkpoint, signed, horizon, fetch), signal);
  }

  /**
   * Returns the newest header that the provider has read of a consumer, if it proves one. That stands whoever
   * holds the stake now, so it is what vouches for a ledger that has ended.
   */
  async #tip(id: number, signal?: AbortSignal): Promise<Link | undefined> {
    if (id === 0) return undefined;
    const request = { name: "tip", requestJson: JSON.stringify({ id }), prove: true };
    const askForTip = async (attempt: Attempt) => {
      const { block, proof } = await attempt.service.query(request, attempt.options);
      const { header } = await this.believe({ network: this.#checkpoint.network, ledger_id: 0 }, attempt, block);
      const value = provenValue(header.state, proof, keyOf("a/tip", id));
      const reader = value && new Reader(value);
      return reader && { height: reader.uint(), hash: reader.hash() };
    };
    return this.#provider.ask(askForTip, signal).catch(() => undefined);
  }

  /** The horizon is never from before the checkpoint, nor from long ago. */
  async #horizon(signal?: AbortSignal): Promise<number> {
    const { network, provider_height } = this.#checkpoint;
    const withinMs = Math.min(horizonWithinMs, this.#trustForMs / 2 || horizonWithinMs);
    let horizon = 0;
    const showsRecent = async (attempt: Attempt) => {
      const { block } = await attempt.service.getHeader({}, attempt.options);
      const { header } = await this.believe({ network, ledger_id: 0 }, attempt, block);
      const ageMs = Date.now() - parseTime(header.time);
      if (header.height < provider_height || ageMs > withinMs) {
        throw new Error(`its newest block, ${header.height}, is too old`);
      }
      horizon = Math.max(horizon, header.matured_through);
      return isRecent(header.time);
    };
    if (await this.#provider.ask(showsRecent, signal)) return horizon;
    // Either the provider has stopped, or that node hides a release. Any other node would show that.
    const askForRecent = async (attempt: Attempt) => {
      if (!(await showsRecent(attempt))) throw new Error("it has no recent block");
    };
    await this.#provider.askAll(askForRecent, brief(signal, surveyMs)).catch(() => signal?.throwIfAborted());
    return horizon;
  }

  /** Keeps the checkpoint young for a client that reads only a quiet consumer, whose headers seldom date it. */
  async #renew(signal?: AbortSignal): Promise<void> {
    const everyMs = Math.min(60_000, this.#trustForMs / 8);
    if (!this.#isOlderThan(this.#trustForMs / 2) || Date.now() - this.#renewedAt < everyMs) return;
    this.#renewedAt = Date.now();
    // The checkpoint is still good, and this is tried again.
    await this.#horizon(brief(signal)).catch(() => {});
  }

  #isOlderThan(ageMs: number): boolean {
    return this.#trustForMs > 0 && Date.now() - parseTime(this.#checkpoint.time) > ageMs;
  }

  async #withSigners({ service, options }: Attempt, message: api.CertifiedHeader): Promise<SignedHeader> {
    const { signers, height } = required(message.header, "header");
    if (signers !== this.#lastSet.hash) {
      this.#lastSet = new ValidatorSet((await service.getValidators({ height }, options)).validators);
    }
    return signedHeaderOf(message, this.#lastSet);
  }

  /** A made-up set's header fails only once the whole proof does. Then its node loses the turn, and one more is tried. */
  async #withProvider<T>(prove: (fetch: FetchHeader) => Promise<T>, signal?: AbortSignal): Promise<T> {
    for (let tries = 1; ; tries++) {
      let served: Attempt | undefined;
      try {
        return await prove(async (height) => {
          const { signed, attempt } = await this.#providerHeader(height, signal);
          served = attempt;
          return signed;
        });
      } catch (error) {
        if (!served || signal?.aborted || error instanceof UnreachableError) throw error;
        this.#provider.moveOn(served);
        if (tries >= Math.min(2, this.#provider.count)) throw error;
      }
    }
  }

  #providerHeader(height: number, signal?: AbortSignal): Promise<{ signed: SignedHeader; attempt: Attempt }> {
    return this.#provider.ask(async (attempt) => {
      const { block } = await attempt.service.getHeader({ height: BigInt(height) }, attempt.options);
      const signed = await this.#withSigners(attempt, required(block, "block"));
      // Checking here as well passes over a node that sends junk.
      verifyCertificate({ network: this.#checkpoint.network, ledger_id: 0 }, signed);
      if (signed.header.height !== height) throw new Error(`it sent another header than ${height}`);
      return { signed, attempt };
    }, signal);
  }
}
