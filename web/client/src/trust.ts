import type * as api from "./api.js";
import { type Domain, type SignedHeader, verifyCertificate } from "./chain/header.js";
import { ValidatorSet } from "./chain/set.js";
import { parseTime } from "./chain/time.js";
import { CheckpointTooOldError } from "./errors.js";
import { advance, type Checkpoint } from "./light.js";
import { required, signedHeaderOf } from "./messages.js";
import type { Attempt, Nodes } from "./nodes.js";

/** Holds a client's checkpoint, and moves it forward with each header that it verifies. */
export class Trust {
  #checkpoint: Checkpoint;
  #lastSet: ValidatorSet;
  readonly #trustForMs: number;
  readonly #provider: Nodes;

  /** A `trustForMs` of 0 is for ever. */
  constructor(checkpoint: Checkpoint, trustForMs: number, provider: Nodes) {
    this.#checkpoint = checkpoint;
    this.#lastSet = new ValidatorSet(checkpoint.validators);
    this.#trustForMs = trustForMs;
    this.#provider = provider;
  }

  /** The newest checkpoint. */
  get checkpoint(): Checkpoint {
    return this.#checkpoint;
  }

  /** Proves that a header is final on a ledger. It calls the provider only if the set has moved far. */
  async verify(ledgerId: number, signed: SignedHeader, signal?: AbortSignal): Promise<void> {
    if (this.#trustForMs > 0 && Date.now() - parseTime(this.#checkpoint.time) > this.#trustForMs) {
      throw new CheckpointTooOldError();
    }
    const next = await advance(this.#checkpoint, ledgerId, signed, (height) => this.#providerHeader(height, signal));
    if (next.provider_height > this.#checkpoint.provider_height) this.#checkpoint = next;
  }

  /** Verifies a header that a node sent. */
  async believe(domain: Domain, attempt: Attempt, message: api.CertifiedHeader | undefined): Promise<SignedHeader> {
    const signed = await this.#withSigners(attempt, required(message, "block"));
    await this.verify(domain.ledger_id, signed, attempt.options.signal);
    return signed;
  }

  async #withSigners({ service, options }: Attempt, message: api.CertifiedHeader): Promise<SignedHeader> {
    const { signers, height } = required(message.header, "header");
    if (signers !== this.#lastSet.hash) {
      this.#lastSet = new ValidatorSet((await service.getValidators({ height }, options)).validators);
    }
    return signedHeaderOf(message, this.#lastSet);
  }

  #providerHeader(height: number, signal?: AbortSignal): Promise<SignedHeader> {
    return this.#provider.ask(async (attempt) => {
      const { block } = await attempt.service.getHeader({ height: BigInt(height) }, attempt.options);
      const signed = await this.#withSigners(attempt, required(block, "block"));
      // Checking here as well passes over a node that sends junk.
      verifyCertificate({ network: this.#checkpoint.network, ledger_id: 0 }, signed);
      if (signed.header.height !== height) throw new Error(`it sent another header than ${height}`);
      return signed;
    }, signal);
  }
}
