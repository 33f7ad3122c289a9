import { type AskLedger, locateTransfer, type Transfer, type TransferStatus } from "./application/transfers.js";
import { verifyCertificate } from "./chain/header.js";
import { parseDistinct } from "./chain/json.js";
import { parsePeriod } from "./chain/time.js";
import { UndecidedError, UnreachableError } from "./errors.js";
import { checkKept } from "./ledger/kept.js";
import { Ledger } from "./ledger/ledger.js";
import { openReceipt, type Receipt } from "./light/receipt.js";
import { addressedTo } from "./nodes/addressee.js";
import { type NodeOptions, Nodes } from "./nodes/nodes.js";
import type { Cancellable } from "./nodes/waiting.js";
import { Catalog, type Entry } from "./standing/catalog.js";
import { type Fate, NoLeaseError } from "./standing/fate.js";
import { Directory } from "./standing/moves.js";
import { type Profile, providerName } from "./standing/profile.js";
import { Trust } from "./verify/trust.js";

/** A client of one network. It trusts only the profile that it starts from. */
export class Client {
  readonly #profile: Profile;
  readonly #options: NodeOptions;
  readonly #trust: Trust;
  readonly #catalog: Catalog;
  readonly #directory: Directory;
  readonly #handles = new Map<Entry, { byId: Ledger; byName: Ledger }>();

  constructor(profile: Profile, options: NodeOptions = {}) {
    if (!profile.checkpoint?.validators || profile.checkpoint.network !== profile.network) {
      throw new TypeError("the profile has no checkpoint of its network; use the profile.json in a harbor home");
    }
    const { checkpoint, trust_for, proven_blocks } = profile;
    this.#profile = profile;
    this.#options = options;
    this.#directory = new Directory(profile, () => this.#catalog.provider.source);
    this.#trust = new Trust(checkpoint, parsePeriod(trust_for), this.#nodesOf(providerName, 0, 0), proven_blocks);
    this.#catalog = new Catalog(profile, this.#trust, (name, slot, id) => this.#nodesOf(name, slot, id));
  }

  /** The profile as it stands now. Store it, so that the next run starts from a newer checkpoint. */
  get profile(): Profile {
    const { checkpoint, provenBlocks } = this.#trust;
    const proven = provenBlocks.length > 0 && { proven_blocks: provenBlocks };
    return { ...this.#directory.writeInto(this.#profile), checkpoint, ...this.#catalog.known, ...proven };
  }

  /**
   * Returns a ledger by its id, or by its name. A name means the newest ledger that has launched under it. While the
   * provider is down, the one that the profile remembers serves only if it proves that it runs. With no node in reach
   * it is given for signing, and its first read checks the name.
   */
  async ledger(nameOrId: string | number, { signal }: Cancellable = {}): Promise<Ledger> {
    const name = String(nameOrId);
    const isId = /^\d{1,9}$/.test(name);
    if (!isId && !/^[a-z][a-z0-9-]{0,31}$/.test(name)) {
      throw new RangeError(`"${name.slice(0, 40)}" is not a ledger's name or id`);
    }
    await this.#directory.catchUp(signal);
    if (isId) return this.#handlesOf(await this.#catalog.byId(Number(name), signal)).byId;
    try {
      return this.#handlesOf(await this.#catalog.byName(name, signal)).byName;
    } catch (error) {
      const known = this.#catalog.lastHolder(name);
      if (!known || !(error instanceof UnreachableError) || error instanceof NoLeaseError) throw error;
      return new Ledger(known, this.#catalog, { openedBy: "unproven name", twin: this.#handlesOf(known).byId });
    }
  }

  /**
   * Checks every field of a receipt, given as JSON text or parsed. It throws UndoneError for a success that is past its
   * ledger's end, and UndecidedError if no node proves whether the ledger has ended.
   *
   * With `offline`, or a profile that lists no node, it proves only that the transaction was saved.
   */
  async verifyReceipt(value: unknown, { signal, offline }: Cancellable & { offline?: boolean } = {}): Promise<Receipt> {
    const { receipt, signed } = openReceipt(typeof value === "string" ? parseDistinct(value) : value);
    // Junk is refused before any node is asked.
    verifyCertificate({ network: this.#profile.network, ledger_id: signed.header.ledger_id }, signed);
    if (!offline) await this.#directory.catchUp(signal);
    const entry = await this.#catalog.byId(signed.header.ledger_id, signal);
    const { name, nodes, history } = entry;
    if (name !== receipt.ledger) throw new Error(`the receipt names another ledger than its own, ${name}`);
    const isOnline = !offline && nodes.count + this.#catalog.provider.source.nodes.count > 0;
    // This comes first since it moves the checkpoint. An old one may accept signers that a later one will not.
    const fate = isOnline && (await this.#proveFate(entry, receipt, signal));
    await this.#trust.verifyReceiptHeader(history, signed, (read) => nodes.askOnce(read, signal), signal);
    if (fate) checkKept(receipt, fate);
    return receipt;
  }

  async #proveFate({ id, prover }: Entry, receipt: Receipt, signal?: AbortSignal): Promise<Fate | undefined> {
    try {
      if (id === 0) await this.#catalog.provider.recent(signal);
      return await prover.fate(signal);
    } catch (cause) {
      if (!(cause instanceof UnreachableError)) throw cause;
      // Nothing can undo a block of the provider, and a failure did nothing.
      if (id === 0 || receipt.status === "failed") return undefined;
      const advice =
        "no node proves that its block still counts; to verify only that it was saved, pass { offline: true }";
      throw new UndecidedError(receipt.id, cause, advice);
    }
  }

  /**
   * Says where a transfer stands, on the word of one node of each ledger on its way. Its events there are the proof.
   * `sentOn` is the sending ledger's id. Without it, a transfer that a takeover may have undone throws a RangeError.
   */
  transferUnverified(transfer: Transfer, options: Cancellable & { sentOn?: number } = {}): Promise<TransferStatus> {
    const ask: AskLedger = async (id, name, request, minHeight) => {
      const ledger = await this.ledger(id, options);
      // No answer is from before a header that the client has seen.
      if (minHeight) await ledger.header(minHeight, options);
      return ledger.queryUnverified(name, request, options);
    };
    return locateTransfer(transfer, ask, options.sentOn);
  }

  #handlesOf(entry: Entry): { byId: Ledger; byName: Ledger } {
    let handles = this.#handles.get(entry);
    if (!handles) {
      const byId = new Ledger(entry, this.#catalog);
      handles = { byId, byName: new Ledger(entry, this.#catalog, { openedBy: "name", twin: byId }) };
      this.#handles.set(entry, handles);
    }
    return handles;
  }

  #nodesOf(name: string, slot: number, id: number): Nodes {
    const { urls = {} } = this.#profile;
    const listed = Object.hasOwn(urls, name) ? urls[name] : undefined;
    const options = id === 0 ? this.#options : { ...this.#options, fetch: addressedTo(id, this.#options.fetch) };
    return new Nodes(name, listed ?? this.#directory.addressesOf(slot), options);
  }
}
