import { Code, ConnectError } from "@connectrpc/connect";
import type { CertifiedHeader, Genesis } from "./api.js";
import type { Domain, SignedHeader } from "./chain/header.js";
import { ResultTree } from "./chain/result.js";
import { parseTime } from "./chain/time.js";
import { hashGenesis, required } from "./messages.js";
import { type Attempt, callTimeoutMs, waitMs } from "./nodes.js";
import type { Trust } from "./trust.js";

// A certificate of 150 signatures is slow to check in JavaScript, so a page is kept short.
const pageBlocks = 16;

/** A verified header with all of its results: one for each transaction, and last the block's own. */
export interface Block extends SignedHeader {
  results: readonly Uint8Array[];
  tree: ResultTree;
}

/** A block's height and time. A height alone counts for nothing: release 0.1.0 could be given a false one. */
export interface Seen {
  height: number;
  time?: string;
}

/** Reads one ledger's headers and results from a node, and throws unless they verify. */
export class History {
  /** Means that a successor has been proven. */
  isTakenOver = false;
  #seen: Seen;
  /** How many blocks to ask for. */
  #count = pageBlocks;

  constructor(
    readonly domain: Domain,
    readonly trust: Trust,
    seen?: Seen,
  ) {
    this.#seen = seen?.time ? { height: seen.height, time: seen.time } : { height: 0 };
  }

  /** The newest block that has been verified. */
  get seen(): Seen {
    return this.#seen;
  }

  /** Its height. */
  get highest(): number {
    return this.#seen.height;
  }

  /** Verifies a header that a node sent. */
  async believe(attempt: Attempt, message: CertifiedHeader | undefined): Promise<SignedHeader> {
    const signed = await this.trust.believe(this.domain, attempt, message);
    const { height, time } = signed.header;
    if (height > this.highest) this.#seen = { height, time };
    return signed;
  }

  /** Returns the header at a height, or for 0 the node's newest. */
  async header(attempt: Attempt, height: number): Promise<SignedHeader> {
    const { block } = await attempt.service.getHeader({ height: BigInt(height) }, attempt.options);
    const signed = await this.believe(attempt, block);
    if (height > 0 && signed.header.height !== height) throw new Error(`it sent another header than ${height}`);
    return signed;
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
        .linkedHash(this.domain.ledger_id, 0, (read) => read(attempt))
        .catch((unlinked) => Promise.reject(cause.code === Code.Unavailable ? cause : unlinked));
    }
  }

  /** Returns the height of the first block that is not before a time. Its parent proves that. */
  async firstSince(attempt: Attempt, sinceMs: number): Promise<number> {
    const { block } = await attempt.service.getHeader({ sinceMs: BigInt(Math.max(sinceMs, 1)) }, attempt.options);
    const { height } = (await this.believe(attempt, block)).header;
    if (height > 1 && parseTime((await this.header(attempt, height - 1)).header.time) >= sinceMs) {
      throw new Error(`it falsely named block ${height} as the first since a time`);
    }
    return height;
  }

  /** Returns some blocks in order from a height on, or none if that height is not final yet. */
  async blocks(attempt: Attempt, from: number, { wait }: { wait: boolean }): Promise<Block[]> {
    const page = await this.#fetchPage(attempt, from, wait);
    const blocks: Block[] = [];
    for (const { block, results } of page) {
      const signed = await this.believe(attempt, block);
      const { height, tx_count, results: root } = signed.header;
      const tree = new ResultTree(results);
      if (height !== from + blocks.length || results.length !== tx_count + 1 || tree.root !== root) {
        throw new Error(`it sent false results for block ${from + blocks.length}`);
      }
      blocks.push({ ...signed, results, tree });
    }
    return blocks;
  }

  /**
   * A node breaks off an answer that takes it too long to send. So once a page is slow, pages start from one block, also
   * at the nodes that are then asked beside it. They double while they come quickly.
   */
  async #fetchPage({ service, options }: Attempt, from: number, wait: boolean) {
    const [count, began] = [this.#count, Date.now()];
    const request = { fromHeight: BigInt(from), count, withResults: true, waitMs: wait ? waitMs : 0 };
    const slow = setTimeout(() => {
      this.#count = 1;
    }, callTimeoutMs);
    const { blocks } = await service.getBlocks(request, options).finally(() => clearTimeout(slow));
    if (blocks.length >= count && Date.now() - began < callTimeoutMs / 2) this.#count = Math.min(2 * count, pageBlocks);
    return blocks.slice(0, count);
  }
}
