import { type Domain, type SignedHeader, verifyCertificate } from "../chain/header.js";
import { ValidatorSet } from "../chain/set.js";
import { parseTime } from "../chain/time.js";
import { CheckpointTooOldError, UnreachableError } from "../errors.js";
import type { CertifiedHeader } from "../gen/harbor/v1/chain_pb.js";
import { advance, type Checkpoint, type FetchHeader, merge, OldSetError, verifySet } from "../light/checkpoint.js";
import type { Attempt, Nodes } from "../nodes/nodes.js";
import { type Link, Links, milestoneIn } from "./link.js";
import { required, signedHeaderOf } from "./messages.js";

/** Keeps the proven blocks of a profile under 80 KB of JSON. */
const mostProvenBlocks = 1024;

const forgedHeader = "the header is forged: its validators have been replaced, and the ledger has another block";

/** Runs a read on one of a ledger's nodes, or on each in turn. */
export type Via = <T>(read: (attempt: Attempt) => Promise<T>) => Promise<T>;

/** What the provider can prove of a consumer. The provider's own headers have no guarantor. */
export interface Guarantor {
  /** Proves whether the set that the provider made at a height can still be slashed. */
  isLiable(madeAt: number, signal?: AbortSignal): Promise<boolean>;
  /** Returns the consumer's highest block that the provider has recorded, which stands whoever holds the stake. */
  tipOf(ledgerId: number, signal?: AbortSignal): Promise<Link | undefined>;
  /** Keeps the checkpoint young for a client that reads only a quiet consumer, whose headers seldom date it. */
  renewCheckpoint(signal?: AbortSignal): Promise<void>;
}

/** The ledger whose headers are checked. */
export interface Subject {
  domain: Domain;
  guarantor?: Guarantor;
}

const linkOf = ({ header, certificate }: SignedHeader): Link => ({ height: header.height, hash: certificate.block });

/** Holds a client's checkpoint, and moves it forward with each header that it verifies. */
export class Trust {
  #checkpoint: Checkpoint;
  #lastSet: ValidatorSet;
  #provenBlocks: readonly string[];
  readonly #links = new Links();
  readonly trustForMs: number;
  readonly #provider: Nodes;

  /** A `trustForMs` of 0 is for ever. */
  constructor(checkpoint: Checkpoint, trustForMs: number, provider: Nodes, provenBlocks: readonly string[] = []) {
    this.#checkpoint = checkpoint;
    this.#provenBlocks = provenBlocks;
    this.#lastSet = new ValidatorSet(checkpoint.validators);
    this.trustForMs = trustForMs;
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

  /** Whether the checkpoint has used up half of its time. */
  get isAging(): boolean {
    return this.#isOlderThan(this.trustForMs / 2);
  }

  /**
   * Proves that a header is final on a ledger. It calls nodes only if the set has moved far. A header of a set that
   * has been replaced needs a link to one that is believed, or else the provider's proof.
   */
  async verify(ledger: Subject, signed: SignedHeader, via: Via, signal?: AbortSignal): Promise<void> {
    if (await this.#advance(ledger, signed, signal)) return;
    // The link comes first, because a running ledger can give it without the provider.
    const hash = await this.linkedHash(ledger, signed.header.height, via).catch(async (cause: unknown) => {
      signal?.throwIfAborted();
      // The provider has been asked already, and does not vouch even for a later header.
      if (cause instanceof OldSetError) throw cause;
      const vouched = await this.#vouchFor(ledger, signed, signal).catch((doubt: unknown) => {
        throw new Error(`${doubt}; and nothing links it to a newer header: ${cause}`, { cause });
      });
      if (vouched.height !== signed.header.height) throw new OldSetError(`, and nothing links it: ${cause}`);
      return vouched.hash;
    });
    if (hash !== signed.certificate.block) throw new Error(forgedHeader);
  }

  /** Is verify for a receipt's header, which for a set that has been replaced needs nodes only once. */
  async verifyReceiptHeader(ledger: Subject, signed: SignedHeader, via: Via, signal?: AbortSignal): Promise<void> {
    const hash = signed.certificate.block;
    if (await this.#advance(ledger, signed, signal)) return;
    if (this.#provenBlocks.includes(hash)) {
      // Whoever put it there may have been misled, so nodes may still prove another block.
      const linked = await this.linkedHash(ledger, signed.header.height, via).catch(() => hash);
      signal?.throwIfAborted();
      if (linked !== hash) throw new Error(forgedHeader);
      return;
    }
    await this.verify(ledger, signed, via, signal);
    this.#provenBlocks = [...new Set([...this.#provenBlocks, hash])].slice(-mostProvenBlocks);
  }

  /** Verifies a header that a node sent. */
  async believe(ledger: Subject, attempt: Attempt, message: CertifiedHeader | undefined): Promise<SignedHeader> {
    const signed = await this.#withSigners(attempt, required(message, "block"));
    await this.verify(ledger, signed, (read) => read(attempt), attempt.options.signal);
    return signed;
  }

  /** Returns the hash that a ledger has at a height, which at 0 is that of its genesis. */
  linkedHash(ledger: Subject, height: number, via: Via): Promise<string> {
    return via((attempt) =>
      this.#links.hashAt(ledger.domain.ledger_id, height, attempt, async () => {
        const { service, options } = attempt;
        const { block, proof } = await service.getMilestone({ height: BigInt(height) }, options);
        const anchor = await this.#withSigners(attempt, required(block, "block"));
        const isTrusted = await this.#advance(ledger, anchor, options.signal);
        const top = isTrusted ? linkOf(anchor) : await this.#vouchFor(ledger, anchor, options.signal);
        if (top.height < height) throw new Error(`its newest block that is proven is ${top.height}`);
        return (top.hash === anchor.certificate.block && milestoneIn(anchor.header.state, proof, height)) || top;
      }),
    );
  }

  /** Proves that a set is the one that the provider made at a height, and that it can still be slashed. */
  async verifyLiable({ guarantor }: Subject, set: ValidatorSet, madeAt: number, signal?: AbortSignal): Promise<void> {
    if (!guarantor) throw new OldSetError();
    if (!(await guarantor.isLiable(madeAt, signal))) throw new OldSetError(", and are no longer liable");
    await this.#withProvider((fetch) => verifySet(this.#checkpoint, set, madeAt, fetch), signal);
  }

  /** Moves the checkpoint up to a header. It reports false if the header's signers are from before the checkpoint's. */
  async #advance({ domain, guarantor }: Subject, signed: SignedHeader, signal?: AbortSignal): Promise<boolean> {
    if (this.#isOlderThan(this.trustForMs)) throw new CheckpointTooOldError();
    try {
      const next = await this.#withProvider(
        (fetch) => advance(this.#checkpoint, domain.ledger_id, signed, fetch),
        signal,
      );
      this.#checkpoint = merge(this.#checkpoint, next);
    } catch (error) {
      if (error instanceof OldSetError) return false;
      throw error;
    }
    if (this.isAging) await guarantor?.renewCheckpoint(signal);
    return true;
  }

  /**
   * Returns the header's own block if its signers are still liable. Otherwise it returns the ledger's tip,
   * since a node may hold later ones for which nobody answers any more.
   */
  async #vouchFor(ledger: Subject, signed: SignedHeader, signal?: AbortSignal): Promise<Link> {
    try {
      const tip = await ledger.guarantor?.tipOf(ledger.domain.ledger_id, signal);
      if (tip?.hash === signed.certificate.block) return tip;
      return await this.verifyLiable(ledger, signed.signers, signed.header.provider_height, signal).then(
        () => linkOf(signed),
        (doubt: unknown) => tip ?? Promise.reject(doubt),
      );
    } catch (cause) {
      signal?.throwIfAborted();
      throw cause instanceof OldSetError ? cause : new OldSetError(`, and are not shown to be liable: ${cause}`);
    }
  }

  #isOlderThan(ageMs: number): boolean {
    return this.trustForMs > 0 && Date.now() - parseTime(this.#checkpoint.time) > ageMs;
  }

  async #withSigners({ service, options }: Attempt, message: CertifiedHeader): Promise<SignedHeader> {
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
