import { parsePeriod } from "./chain/time.js";
import { checkKept } from "./ending.js";
import { UndecidedError, UnreachableError } from "./errors.js";
import { History, type Seen } from "./history.js";
import { parseDistinct } from "./json.js";
import { type Cancellable, Ledger } from "./ledger.js";
import type { Checkpoint } from "./light.js";
import { Lineage } from "./lineage.js";
import { Directory } from "./moves.js";
import { askUnlessLive, briefly, findState, isLive, NamePassedError, newestOf, type Source } from "./newest.js";
import { type NodeOptions, Nodes } from "./nodes.js";
import { openReceipt, type Receipt } from "./receipt.js";
import { type AskLedger, locateTransfer, type Transfer, type TransferStatus } from "./transfers.js";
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
  /** What the validators published at the last look. With it, `providers` follows those that move. */
  published?: readonly string[];
  /** Whether the checkpoint has shown signs of a move since that look. */
  look_due?: boolean;
  /** When a client last looked, or first ran, so that short runs add up to the time between looks. */
  looked_at?: string;
  /** The provider's height at the last look, by which Go's `Profile.Merge` tells the later of two. */
  looked_height?: number;
  /** By ledger name, URLs that replace that rule. */
  urls?: Record<string, readonly string[]>;
  /** By name, the ledgers that have been proven, and the highest height seen on each. */
  ledgers?: Record<string, Place & Seen & { currency?: number }>;
  /** By id, the ledgers whose names have passed to later ones. */
  former_ledgers?: Record<string, { name: string; slot: number }>;
  /** The hashes of receipts' blocks that took nodes to prove. With them those receipts verify offline. */
  proven_blocks?: readonly string[];
}

interface Place {
  id: number;
  slot: number;
}

interface Entry extends Place, Source {
  ledger: Ledger;
  /** The same ledger, as it is given for its name. */
  named: Ledger;
}

/** What the provider says of a ledger. */
type Hint = Place & { name: string; state: string };

/** A client of one network. It trusts only the profile that it starts from. */
export class Client {
  readonly #profile: Profile;
  readonly #options: NodeOptions;
  readonly #trust: Trust;
  readonly #provider: Ledger;
  readonly #lineage: Lineage;
  readonly #directory: Directory;
  /** Proven ledgers by id. */
  readonly #entries = new Map<number, Entry>();

  constructor(profile: Profile, options: NodeOptions = {}) {
    if (!profile.checkpoint?.validators || profile.checkpoint.network !== profile.network) {
      throw new TypeError("the profile has no checkpoint of its network; use the profile.json in a harbor home");
    }
    this.#profile = profile;
    this.#options = options;
    this.#directory = new Directory(profile, () => this.#lineage.provider);
    this.#trust = new Trust(
      profile.checkpoint,
      parsePeriod(profile.trust_for),
      this.#nodesOf(providerName, 0),
      profile.proven_blocks,
    );
    const { [providerName]: provider, ...consumers } = profile.ledgers ?? {};
    const source = this.#sourceOf(providerName, { id: 0, slot: 0 }, provider);
    this.#lineage = new Lineage(source, (id, signal) => this.#entryOf(id, { signal }));
    this.#provider = this.#remember(source).ledger;
    for (const [id, { name, slot }] of Object.entries(profile.former_ledgers ?? {})) {
      this.#remember(this.#sourceOf(name, { id: Number(id), slot }));
    }
    for (const [name, known] of Object.entries(consumers)) this.#remember(this.#sourceOf(name, known, known));
  }

  /** The profile as it stands now. Store it, so that the next run starts from a newer checkpoint. */
  get profile(): Profile {
    // Of two ledgers with one name the newer has the higher id, and so is written last.
    const entries = [...this.#entries.values()].sort((a, b) => a.id - b.id);
    const ledgers = entries.map(({ id, slot, name, history }) => {
      // `harbor` needs a ledger's currency to sign without a node.
      const known = this.#profile.ledgers?.[name];
      const currency = known?.id === id && known.currency;
      return [name, { id, slot, ...history.seen, ...(currency && { currency }) }];
    });
    const { checkpoint, provenBlocks } = this.#trust;
    const proven = provenBlocks.length > 0 && { proven_blocks: provenBlocks };
    const passed = entries
      .filter(({ id, name }) => entries.some((later) => later.name === name && later.id > id))
      .map(({ id, name, slot }) => [id, { name, slot }]);
    const former = passed.length > 0 && { former_ledgers: Object.fromEntries(passed) };
    return {
      ...this.#directory.writeInto(this.#profile),
      checkpoint,
      ledgers: Object.fromEntries(ledgers),
      ...former,
      ...proven,
    };
  }

  /**
   * Returns a ledger by its id, or by its name. A name means the newest ledger that has launched under it. While the
   * provider is down, the one that the profile remembers serves only if it has a recent block. With no node in reach
   * it is given for signing, and its first read checks the name.
   */
  async ledger(nameOrId: string | number, options: Cancellable = {}): Promise<Ledger> {
    const name = String(nameOrId);
    if (/^\d{1,9}$/.test(name)) return (await this.#entryOf(Number(name), options)).ledger;
    if (!/^[a-z][a-z0-9-]{0,31}$/.test(name))
      throw new RangeError(`"${name.slice(0, 40)}" is not a ledger's name or id`);
    if (name === providerName) return this.ledger(0, options);
    const [known] = [...this.#entries.values()].filter((entry) => entry.name === name).sort((a, b) => b.id - a.id);
    const { signal } = options;
    const entry =
      known ?? (await this.#discover(await this.#provider.queryUnverified<Hint>("ledger", { name }, options), options));
    if (entry.name !== name) throw new Error(`a node of the provider gave ledger ${entry.name} in place of ${name}`);
    let holder = await briefly((brief) => this.#holderOfName(entry, brief), signal);
    if (holder === undefined) {
      const state = await findState(entry, signal);
      if (state === "unreachable") {
        const checkName = (later?: AbortSignal) => this.#checkName(entry, later);
        return new Ledger(entry, this.#lineage, { byName: true, checkName, twin: entry.ledger });
      }
      holder = state === "live" ? entry.id : await this.#awaitHolder(entry, signal);
    }
    return (await this.#entryOf(holder, options)).named;
  }

  /** Returns the id of the newest ledger that has launched under another's name. */
  async #holderOfName(entry: Entry, signal?: AbortSignal): Promise<number> {
    try {
      return Math.max(entry.id, ...(await this.#lineage.relativesOf(entry, signal)).namesakes);
    } catch (cause) {
      if (!(cause instanceof UnreachableError)) throw cause;
      throw new UnreachableError(
        `${entry.name} shows no recent block, and only the provider can say whether its name has passed to another ` +
          `ledger; to use it all the same, ask for ledger ${entry.id}`,
        { cause },
      );
    }
  }

  async #awaitHolder(entry: Entry, signal?: AbortSignal): Promise<number> {
    return (await askUnlessLive(entry, (either) => this.#holderOfName(entry, either), signal)) ?? entry.id;
  }

  async #checkName(entry: Entry, signal?: AbortSignal): Promise<void> {
    if ((await findState(entry, signal)) === "live") return;
    const holder = await this.#awaitHolder(entry, signal);
    if (holder !== entry.id) throw new NamePassedError(entry, holder);
  }

  /**
   * Checks every field of a receipt, given as JSON text or parsed. It needs a node only if the profile does not know the
   * ledger yet, or the validator set has moved far from the checkpoint and the block is not in `proven_blocks`.
   * If the provider answers, the receipt must hold from its newest block, as with `harbor receipt verify`.
   * It then throws UndoneError for a success that a takeover has undone, and UndecidedError if it cannot tell.
   */
  async verifyReceipt(value: unknown, options: Cancellable = {}): Promise<Receipt> {
    const { receipt, signed } = openReceipt(typeof value === "string" ? parseDistinct(value) : value);
    const { signal } = options;
    // An old checkpoint may accept signers that a later one will not, and a forgery of theirs could then move it.
    const isHeard = await this.#refreshCheckpoint(signal);
    const entry = await this.#entryOf(signed.header.ledger_id, options);
    const { name, slot } = entry;
    if (name !== receipt.ledger) throw new Error(`the receipt names another ledger than its own, ${name}`);
    const nodes = this.#nodesOf(name, slot);
    await this.#trust.verifyReceiptHeader(signed, (read) => nodes.askOnce(read, signal), signal);
    if (!isHeard) return receipt;
    await checkKept(entry, this.#lineage, receipt, signal).catch(async (cause: unknown) => {
      // A client that is offline may have had the provider's recent block from its profile.
      if (!(cause instanceof UndecidedError) || (await this.#providerAnswers(signal))) throw cause;
    });
    return receipt;
  }

  /**
   * Reports whether the provider has shown a recent block, or answers. Only the first contact is brief, since proving
   * a set that has moved far takes longer.
   */
  async #refreshCheckpoint(signal?: AbortSignal): Promise<boolean> {
    const { provider } = this.#lineage;
    if (isLive(provider)) return true;
    if (!(await this.#providerAnswers(signal))) return false;
    await newestOf(provider, signal).catch(() => signal?.throwIfAborted());
    return true;
  }

  async #providerAnswers(signal?: AbortSignal): Promise<boolean> {
    const contact = (brief: AbortSignal) =>
      this.#lineage.provider.nodes.askOnce(({ service, options }) => service.getHeader({}, options), brief);
    return (await briefly(contact, signal)) !== undefined;
  }

  /**
   * Says where a transfer stands, on the word of one node of each ledger on its way. Its events there are the proof.
   * `sentOn` is the sending ledger's id. Without it, a transfer that a takeover may have undone throws a RangeError.
   */
  transferUnverified(transfer: Transfer, options: Cancellable & { sentOn?: number } = {}): Promise<TransferStatus> {
    const ask: AskLedger = async (id, name, request) =>
      (await this.#entryOf(id, options)).ledger.queryUnverified(name, request, options);
    return locateTransfer(transfer, ask, options.sentOn);
  }

  async #entryOf(id: number, options: Cancellable): Promise<Entry> {
    await this.#directory.catchUp(options.signal);
    const entry =
      this.#entries.get(id) ??
      (await this.#discover(await this.#provider.queryUnverified<Hint>("ledger", { id }, options), options));
    if (entry.id !== id) throw new Error(`a node of the provider gave ledger ${entry.id} in place of ${id}`);
    return entry;
  }

  // The provider's answer only says where to look. The ledger's genesis holds its name, and its first header proves that.
  async #discover(hint: Hint, options: Cancellable): Promise<Entry> {
    if (hint.state === "launching") throw new Error(`ledger ${hint.name} awaits its validators' approval`);
    const { nodes, history } = this.#sourceOf(hint.name, hint);
    const genesis = await nodes.ask((attempt) => history.genesis(attempt), options.signal);
    const place = { id: genesis.ledgerId, slot: genesis.slot };
    return this.#entries.get(place.id) ?? this.#remember(this.#sourceOf(genesis.name, place, history.seen));
  }

  #remember(source: Source & Place): Entry {
    const ledger = new Ledger(source, this.#lineage);
    const entry = { ...source, ledger, named: new Ledger(source, this.#lineage, { byName: true, twin: ledger }) };
    this.#entries.set(source.id, entry);
    return entry;
  }

  #sourceOf(name: string, { id, slot }: Place, seen?: Seen): Source & Place {
    const history = new History({ network: this.#profile.network, ledger_id: id }, this.#trust, seen);
    return { id, slot, name, nodes: this.#nodesOf(name, slot), history };
  }

  #nodesOf(name: string, slot: number): Nodes {
    const { urls = {} } = this.#profile;
    const listed = Object.hasOwn(urls, name) ? urls[name] : undefined;
    return new Nodes(name, listed ?? this.#directory.whereaboutsOf(slot), this.#options);
  }
}
