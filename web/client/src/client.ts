import { shiftPort } from "./api.js";
import { parsePeriod } from "./chain/time.js";
import { History, type Seen } from "./history.js";
import { type Cancellable, Ledger } from "./ledger.js";
import type { Checkpoint } from "./light.js";
import { hashGenesis, required } from "./messages.js";
import { type NodeOptions, Nodes } from "./nodes.js";
import { openReceipt, type Receipt } from "./receipt.js";
import { locateTransfer, type Transfer, type TransferStatus } from "./transfers.js";
import { Trust } from "./trust.js";

const providerName = "provider";

/** What a client knows of a network: the JSON that `harbor` keeps as profile.json in its home. */
export interface Profile {
  network: string;
  checkpoint: Checkpoint;
  /** How old the checkpoint may be, such as "14d". "0s" is for ever, which suits only a devnet. */
  trust_for: string;
  /** API URLs of the provider's nodes. A consumer is at each one's port plus its slot. */
  providers: readonly string[];
  /** By ledger name, URLs that replace that rule. */
  urls?: Record<string, readonly string[]>;
  /** By name, the ledgers that have been proven, and the highest height seen on each. */
  ledgers?: Record<string, Place & Seen>;
}

interface Place {
  id: number;
  slot: number;
}

interface Entry extends Place {
  ledger: Ledger;
  history: History;
}

/** A client of one network. It trusts only the profile that it starts from. */
export class Client {
  readonly #profile: Profile;
  readonly #options: NodeOptions;
  readonly #trust: Trust;
  readonly #provider: Ledger;
  /** Proven ledgers by id. */
  readonly #entries = new Map<number, Entry>();

  constructor(profile: Profile, options: NodeOptions = {}) {
    if (!profile.checkpoint?.validators || profile.checkpoint.network !== profile.network) {
      throw new TypeError("the profile has no checkpoint of its network; use the profile.json in a harbor home");
    }
    this.#profile = profile;
    this.#options = options;
    this.#trust = new Trust(profile.checkpoint, parsePeriod(profile.trust_for), this.#nodesOf(providerName, 0));
    const { [providerName]: provider, ...consumers } = profile.ledgers ?? {};
    this.#provider = this.#remember(providerName, { id: 0, slot: 0 }, provider);
    for (const [name, known] of Object.entries(consumers)) this.#remember(name, known, known);
  }

  /** The profile as it stands now. Store it, so that the next run starts from a newer checkpoint. */
  get profile(): Profile {
    // Of two ledgers with one name the newer has the higher id, and so is written last.
    const entries = [...this.#entries.values()].sort((a, b) => a.id - b.id);
    const ledgers = entries.map(({ id, slot, ledger, history }) => [ledger.name, { id, slot, ...history.seen }]);
    return { ...this.#profile, checkpoint: this.#trust.checkpoint, ledgers: Object.fromEntries(ledgers) };
  }

  /** Returns the ledger of a name: the one that the profile remembers, or else the one that the provider gives. */
  async ledger(name: string, options: Cancellable = {}): Promise<Ledger> {
    if (!/^[a-z][a-z0-9-]{0,31}$/.test(name)) throw new RangeError(`"${name.slice(0, 40)}" is not a ledger's name`);
    const known = [...this.#entries.values()].filter(({ ledger }) => ledger.name === name).sort((a, b) => b.id - a.id);
    const ledger = known[0]?.ledger ?? (await this.#discover({ name }, options));
    if (ledger.name !== name) throw new Error(`a node of the provider gave ledger ${ledger.name} in place of ${name}`);
    return ledger;
  }

  /**
   * Checks every field of a receipt, given as parsed JSON. It needs a node only if the profile does not know the
   * ledger yet, or the validator set has moved far from the checkpoint.
   */
  async verifyReceipt(value: unknown, options: Cancellable = {}): Promise<Receipt> {
    const { receipt, signed } = openReceipt(value);
    const id = signed.header.ledger_id;
    if (!this.#entries.has(id)) await this.#discover({ id }, options);
    const entry = this.#entries.get(id);
    if (entry?.ledger.name !== receipt.ledger) {
      throw new Error(`the receipt names another ledger than its own, ${entry?.ledger.name ?? id}`);
    }
    const nodes = this.#nodesOf(receipt.ledger, entry.slot);
    await this.#trust.verify(id, signed, (read) => nodes.askOnce(read, options.signal), options.signal);
    return receipt;
  }

  /** Says where a transfer stands, on the word of one node of each ledger on its way. Its events there are the proof. */
  transferUnverified(transfer: Transfer, options: Cancellable = {}): Promise<TransferStatus> {
    return locateTransfer(transfer, async (id, name, request) => {
      const ledger = this.#entries.get(id)?.ledger ?? (await this.#discover({ id }, options));
      return ledger.queryUnverified(name, request, options);
    });
  }

  // The provider's answer only says where to look. The ledger's genesis holds its name, and its first header proves that.
  async #discover(request: { name: string } | { id: number }, options: Cancellable): Promise<Ledger> {
    const hint = await this.#provider.queryUnverified<Place & { name: string; state: string }>(
      "ledger",
      request,
      options,
    );
    if (hint.state === "launching") throw new Error(`ledger ${hint.name} awaits its validators' approval`);
    const history = this.#historyOf(hint.id);
    const genesis = await this.#nodesOf(hint.name, hint.slot).ask(async (attempt) => {
      const claimed = required((await attempt.service.getGenesis({}, attempt.options)).genesis, "genesis");
      if ((await history.genesisHash(attempt)) !== hashGenesis(claimed)) throw new Error("it sent a false genesis");
      return claimed;
    }, options.signal);
    const id = genesis.ledgerId;
    return this.#entries.get(id)?.ledger ?? this.#remember(genesis.name, { id, slot: genesis.slot }, history.seen);
  }

  #remember(name: string, { id, slot }: Place, seen?: Seen): Ledger {
    const history = this.#historyOf(id, seen);
    const ledger = new Ledger(name, this.#nodesOf(name, slot), history);
    this.#entries.set(id, { id, slot, ledger, history });
    return ledger;
  }

  #historyOf(id: number, seen?: Seen): History {
    return new History({ network: this.#profile.network, ledger_id: id }, this.#trust, seen);
  }

  #nodesOf(name: string, slot: number): Nodes {
    const { providers, urls = {} } = this.#profile;
    const listed = Object.hasOwn(urls, name) ? urls[name] : undefined;
    return new Nodes(name, listed ?? providers.flatMap((url) => shiftPort(url, slot) ?? []), this.#options);
  }
}
