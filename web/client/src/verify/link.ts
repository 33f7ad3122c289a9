// Links from a header that is believed down to an old one, by the same rules as the Go client.

import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Reader } from "../chain/codec.js";
import { hashOf } from "../chain/hash.js";
import { PartialState } from "../chain/state.js";
import type { Attempt } from "../nodes/nodes.js";

const milestoneEvery = 1024;
const maxAncestors = 512;
const cachedLinks = 16_384;
const milestonePrefix = utf8ToBytes("l/milestones/");

/** A height and the hash that its header is proven to have. */
export interface Link {
  height: number;
  hash: string;
}

/** Returns the first milestone from a height on. It throws if the proof leaves that out. */
export function milestoneIn(root: string, proof: Uint8Array, from: number): Link | undefined {
  const start = concatBytes(milestonePrefix, hexToBytes(from.toString(16).padStart(16, "0")));
  const found = new PartialState(root, proof).seek(milestonePrefix, start);
  if (!found) return undefined;
  const height = Number.parseInt(bytesToHex(found.key.subarray(milestonePrefix.length)), 16);
  return { height, hash: bytesToHex(found.value) };
}

/** Checks that an encoded header is a link's own, and returns the link below it. */
export function parentOf(link: Link, encoded: Uint8Array): Link {
  if (hashOf("header", encoded) !== link.hash) throw new Error(`it sent a false header ${link.height}`);
  const reader = new Reader(encoded);
  // The version and the network; then the ledger, the height and the time.
  reader.raw(33);
  for (let field = 0; field < 3; field++) reader.uint();
  return { height: link.height - 1, hash: reader.hash() };
}

/** Proves old hashes, and keeps some, so that a reader of many old blocks fetches each header once. */
export class Links {
  readonly #hashes = new Map<string, string>();

  /** Walks down to a height from a hash that is known, or else from the one that `milestone` proves. */
  async hashAt(ledgerId: number, height: number, attempt: Attempt, milestone: () => Promise<Link>): Promise<string> {
    const above = (Math.floor(height / milestoneEvery) + 1) * milestoneEvery;
    let link = this.#known(ledgerId, height) ?? this.#known(ledgerId, above) ?? (await milestone());
    while (link.height > height) {
      const count = Math.min(link.height - height, maxAncestors);
      const { headers } = await attempt.service.getAncestors({ height: BigInt(link.height), count }, attempt.options);
      if (headers.length === 0) throw new Error("it sent no ancestors");
      for (const encoded of headers.slice(0, count)) {
        link = parentOf(link, encoded);
        if (link.height - height < milestoneEvery || link.height % milestoneEvery === 0) this.#keep(ledgerId, link);
      }
    }
    return link.hash;
  }

  #known(ledgerId: number, height: number): Link | undefined {
    const hash = this.#hashes.get(`${ledgerId}/${height}`);
    return hash === undefined ? undefined : { height, hash };
  }

  #keep(ledgerId: number, { height, hash }: Link): void {
    this.#hashes.set(`${ledgerId}/${height}`, hash);
    if (this.#hashes.size > cachedLinks) this.#hashes.delete(this.#hashes.keys().next().value ?? "");
  }
}
