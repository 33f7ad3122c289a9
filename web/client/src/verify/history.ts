import { Code, ConnectError } from "@connectrpc/connect";
import { type Domain, type Header, hashHeader, type SignedHeader } from "../chain/header.js";
import { ResultTree } from "../chain/result.js";
import { isOldMs, parseTime } from "../chain/time.js";
import type { CertifiedHeader, Genesis } from "../gen/harbor/v1/chain_pb.js";
import { type Attempt, callTimeoutMs, type Nodes, waitMs } from "../nodes/nodes.js";
import { hashGenesis, headerOf, required } from "./messages.js";
import { ProvenState } from "./state.js";
import type { Guarantor, Trust } from "./trust.js";

const pageBlocks = 128;
/** A node also ends a page by its bytes, so one of this length is no sign that it holds blocks back. */
const fairPageBlocks = 16;

/** A verified header with all of its results: one for each transaction, and last the block's own. */
export interface Block {
  header: Header;
  /** The header with the certificate that the node sent. `believe` must check that before it goes into a receipt. */
  unchecked: CertifiedHeader;
  results: readonly Uint8Array[];
  tree: ResultTree;
}

/** A block's height and time. A height alone counts for nothing: release 0.1.0 could be given a false one. */
export interface Seen {
  height: number;
  time?: string;
  /** The height is the ledger's last that counts, and a later block that was seen is undone. */
  ended?: boolean;
}

/** Where one ledger is read. */
export interface Source {
  id: number;
  name: string;
  nodes: Nodes;
  history: History;
}

/** Reads one ledger's headers and results from a node, and throws unless they verify. */
export class History {
  /** The highest `matured_through` in a header. */
  maturedThrough = 0;
  #seen: Seen;
  #end = Number.POSITIVE_INFINITY;
  /** How many blocks to ask for. */
  #count = fairPageBlocks;

  constructor(
    readonly domain: Domain,
    readonly trust: Trust,
    readonly guarantor?: Guarantor,
    seen?: Seen,
  ) {
    this.#seen = seen?.time
      ? { height: seen.height, time: seen.time, ...(seen.ended && { ended: true }) }
      : { height: 0 };
  }

  /** The newest block that has been verified. */
  get seen(): Seen {
    return this.#seen;
  }

  /** Its height. */
  get highest(): number {
    return this.#seen.height;
  }

  /** Takes note of a proven end. No node need have an undone block, so none is demanded any more. */
  endAt(end: { height: number } | undefined): void {
    this.#end = end?.height ?? this.#end;
    if (end && end.height < this.highest) this.#seen = { ...this.#seen, height: end.height, ended: true };
  }

  /** Whether the ledger's end is known. */
  get hasEnded(): boolean {
    return Number.isFinite(this.#end);
  }

  /** The lowest block from which a query may be answered. A ledger that has ended has only one state. */
  get stateFloor(): number {
    return this.hasEnded ? this.#end : this.highest;
  }

  /** Says whether a block is known to be past the ledger's end. */
  isUndone(height: number | bigint): boolean {
    return height > this.#end;
  }

  /** Verifies a header that a node sent. */
  async believe(attempt: Attempt, message: CertifiedHeader | undefined): Promise<SignedHeader> {
    const signed = await this.trust.believe(this, attempt, message);
    const { height, time, matured_through } = signed.header;
    this.maturedThrough = Math.max(this.maturedThrough, matured_through);
    if (height > this.highest && !this.#seen.ended) this.#seen = { height, time };
    return signed;
  }

  /** Returns the header at a height, or for 0 the node's newest. */
  async header(attempt: Attempt, height: number): Promise<SignedHeader> {
    const { block } = await attempt.service.getHeader({ height: BigInt(height) }, attempt.options);
    const signed = await this.believe(attempt, block);
    if (height > 0 && signed.header.height !== height) throw new Error(`it sent another header than ${height}`);
    return signed;
  }

  /** Runs a query for the entries that it reads, in a state no older than a height. */
  async state(attempt: Attempt, query: string, request: object, lowest = 0): Promise<ProvenState> {
    const message = { name: query, requestJson: JSON.stringify(request), prove: true, minHeight: BigInt(lowest) };
    const { block, proof } = await attempt.service.query(message, attempt.options);
    const signed = await this.believe(attempt, block);
    if (signed.header.height < lowest) throw new Error(`it is behind height ${lowest}`);
    return new ProvenState(signed, proof);
  }

  /** Returns a consumer's genesis, which its first header proves. */
  async genesis(attempt: Attempt): Promise<Genesis> {
    const claimed = required((await attempt.service.getGenesis({}, attempt.options)).genesis, "genesis");
    if ((await this.#genesisHash(attempt)) !== hashGenesis(claimed)) throw new Error("it sent a false genesis");
    return claimed;
  }

  /** Returns the hash of the ledger's genesis. A node that lacks the first block may still have its header. */
  async #genesisHash(attempt: Attempt): Promise<string> {
    try {
      return (await this.header(attempt, 1)).header.parent;
    } catch (cause) {
      if (!(cause instanceof ConnectError) || ![Code.OutOfRange, Code.Unavailable].includes(cause.code)) throw cause;
      return this.trust
        .linkedHash(this, 0, (read) => read(attempt))
        .catch((unlinked) => Promise.reject(cause.code === Code.Unavailable ? cause : unlinked));
    }
  }

  /** Returns the height of the first block that is not before a time. Its parent proves that. */
  async firstSince(attempt: Attempt, sinceMs: number): Promise<number> {
    const { block } = await attempt.service.getHeader({ sinceMs: BigInt(Math.max(sinceMs, 1)) }, attempt.options);
    const { height, time } = (await this.believe(attempt, block)).header;
    const parent = height > 1 && (await this.header(attempt, height - 1)).header;
    if (parseTime(time) < sinceMs || (parent && parseTime(parent.time) >= sinceMs)) {
      throw new Error(`it falsely named block ${height} as the first since a time`);
    }
    return height;
  }

  /**
   * Returns some blocks in order from a height on, or none if that height is not final yet. It reads none past `last`.
   * A certificate is slow to check in JavaScript, so only the last is, and each header proves the one before it.
   */
  async blocks(attempt: Attempt, from: number, { wait = false, last = Number.POSITIVE_INFINITY }): Promise<Block[]> {
    const page = (await this.#fetchPage(attempt, from, wait)).slice(0, Math.max(last - from + 1, 0));
    if (page.length === 0) return [];
    let hash = (await this.believe(attempt, page.at(-1)?.block)).certificate.block;
    const blocks: Block[] = [];
    for (const [offset, { block, results }] of [...page.entries()].reverse()) {
      const unchecked = required(block, "block");
      const [header, tree, height] = [headerOf(unchecked), new ResultTree(results), from + offset];
      if (hashHeader(header) !== hash) throw new Error(`it sent a false header ${height}`);
      if (header.height !== height || results.length !== header.tx_count + 1 || tree.root !== header.results) {
        throw new Error(`it sent false results for block ${height}`);
      }
      blocks.unshift({ header, results, tree, unchecked });
      hash = header.parent;
    }
    return blocks;
  }

  /** How many blocks that are known to be final the next page from a height asks for. */
  blocksDue(from: number, last = this.highest): number {
    return Math.min(this.#count, last - from + 1);
  }

  /** Reports whether another node might have given more. One that hands out true blocks one by one never fails. */
  stopsShort(page: readonly Block[]): boolean {
    const end = page.at(-1)?.header;
    return !end || (page.length < fairPageBlocks && (end.height < this.highest || isOldMs(parseTime(end.time))));
  }

  /**
   * A node breaks off an answer that takes it too long to send. So once a page is slow, pages start from one block, also
   * at the nodes that are then asked beside it. They double while they come quickly.
   */
  async #fetchPage({ service, options }: Attempt, from: number, wait: boolean) {
    const [count, began] = [this.#count, performance.now()];
    const request = { fromHeight: BigInt(from), count, withResults: true, waitMs: wait ? waitMs : 0 };
    const slow = setTimeout(() => {
      this.#count = 1;
    }, callTimeoutMs);
    const { blocks } = await service.getBlocks(request, options).finally(() => clearTimeout(slow));
    if (blocks.length >= count && performance.now() - began < callTimeoutMs / 2)
      this.#count = Math.min(2 * count, pageBlocks);
    return blocks.slice(0, count);
  }
}
