// Proofs of state, as far as needed to see that an entry is there or is not. docs/storage.md specifies the bytes.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { Reader } from "./codec.js";

const [tagPruned, tagBranch, tagEntry, tagWithheld] = [0, 1, 2, 3];
const [hashedBranch, hashedSmallEntry, hashedLargeEntry] = [2, 3, 4];
const maxSmallValue = 256;
const endPosition = 16 * 192;
/** A query reads at most 20,000 entries. Only its end shows that a proof is false, and three bytes make a subtree. */
const mostSubtrees = 1 << 20;

/** One entry of a ledger's state. */
export interface Entry {
  key: Uint8Array;
  value: Uint8Array;
}

/** A subtree of a proof. One that is pruned has nothing but its hash, and a withheld entry no value. */
interface Subtree extends Partial<Entry> {
  hash: Uint8Array;
  branch?: Branch;
}

interface Branch {
  at: number;
  left: Subtree;
  right: Subtree;
}

/** Returns the entries that a proof shows, in order, if it belongs to the state with that root. */
export function provenEntries(root: string, proof: Uint8Array): Entry[] {
  const entriesOf = ({ key, value, branch }: Subtree): Entry[] =>
    branch ? [branch.left, branch.right].flatMap(entriesOf) : key && value ? [{ key, value }] : [];
  return entriesOf(openProof(root, proof));
}

/** Returns a key's value, or nothing if the proof shows that it has none. It throws if the proof shows neither. */
export function provenValue(root: string, proof: Uint8Array, key: Uint8Array): Uint8Array | undefined {
  return new PartialState(root, proof).get(key);
}

const leftOut = () => new Error("the proof leaves out an entry that was asked for");

/** The part of a state that a proof shows, for many reads. A read throws if the proof does not decide it. */
export class PartialState {
  readonly #tree: Subtree;

  constructor(root: string, proof: Uint8Array) {
    this.#tree = openProof(root, proof);
  }

  /** Returns a key's value, or nothing if it has none. */
  get(key: Uint8Array): Uint8Array | undefined {
    const reached = descend(this.#tree, key, endPosition);
    if (reached.key && bytesToHex(reached.key) !== bytesToHex(key)) return undefined;
    if (!reached.value) throw leftOut();
    return reached.value;
  }

  /** Returns the first entry whose key has a prefix and is not before `from`, which has that prefix too. */
  seek(prefix: Uint8Array, from: Uint8Array): Entry | undefined {
    const nearest = descend(this.#tree, from, endPosition).key;
    if (!nearest) throw leftOut();
    // No key in the state agrees with `from` for longer than that one does.
    let agreed = 0;
    while (agreed < endPosition && bitAt(nearest, agreed) === bitAt(from, agreed)) agreed++;
    if (agreed < 16 * prefix.length) return undefined;

    let [found, later]: (Subtree | undefined)[] = [this.#tree, undefined];
    while (found?.branch && found.branch.at < agreed) {
      const { at, left, right }: Branch = found.branch;
      if (!bitAt(from, at) && at >= 16 * prefix.length) later = right;
      found = bitAt(from, at) ? right : left;
    }
    // Every key in that subtree is on the same side of `from`.
    if (bitAt(from, agreed)) found = later;
    while (found?.branch) found = found.branch.left;
    if (!found) return undefined;
    if (!found.key || !found.value) throw leftOut();
    return { key: found.key, value: found.value };
  }
}

/** Returns every key with a prefix. It throws if the proof leaves out a part of the state where one could be. */
export function provenKeys(root: string, proof: Uint8Array, prefix: Uint8Array): Uint8Array[] {
  const leavesOf = (tree: Subtree): Subtree[] =>
    tree.branch ? [tree.branch.left, tree.branch.right].flatMap(leavesOf) : [tree];
  const leaves = leavesOf(descend(openProof(root, proof), prefix, 16 * prefix.length));
  // All keys in that subtree agree for the length of the prefix, so one without it speaks for the rest.
  if (leaves.some(({ key }) => key && !bytesToHex(key).startsWith(bytesToHex(prefix)))) return [];
  return leaves.map(({ key }) => {
    if (!key) throw leftOut();
    return key;
  });
}

/** Each byte has 16 positions: one that says that it is there, its own eight bits, and seven zeros. */
function bitAt(key: Uint8Array, at: number): number {
  const byte = key[at >> 4];
  return byte === undefined ? 0 : ((0x8000 | (byte << 7)) >> (15 - (at & 15))) & 1;
}

/** Follows a key down through the branches that are before a position. */
function descend(tree: Subtree, key: Uint8Array, end: number): Subtree {
  let reached = tree;
  while (reached.branch && reached.branch.at < end) {
    reached = bitAt(key, reached.branch.at) ? reached.branch.right : reached.branch.left;
  }
  return reached;
}

function openProof(root: string, proof: Uint8Array): Subtree {
  const reader = new Reader(proof);
  const hashEntry = (kind: number, key: Uint8Array, content: Uint8Array) =>
    sha256(concatBytes(Uint8Array.of(kind, key.length), key, content));

  let subtrees = 0;
  // Positions rise on the way down, which bounds the depth.
  function readSubtree(lowest: number): Subtree {
    if (++subtrees > mostSubtrees) throw new RangeError("the proof is too large");
    const tag = reader.byte();
    if (tag === tagPruned) return { hash: reader.raw(32) };
    if (tag === tagBranch) {
      const [high, low] = [reader.byte(), reader.byte()];
      const at = 256 * high + low;
      if (at < lowest || at >= endPosition) throw new RangeError("a branch of the proof is out of place");
      const [left, right] = [readSubtree(at + 1), readSubtree(at + 1)];
      const hash = sha256(concatBytes(Uint8Array.of(hashedBranch, high, low), left.hash, right.hash));
      return { hash, branch: { at, left, right } };
    }
    const key = reader.raw(reader.byte());
    if (tag === tagWithheld) return { key, hash: hashEntry(hashedLargeEntry, key, reader.raw(32)) };
    if (tag !== tagEntry) throw new RangeError("a node of the proof is of no known kind");
    const value = reader.raw(reader.uint());
    const isSmall = value.length <= maxSmallValue;
    const hash = isSmall ? hashEntry(hashedSmallEntry, key, value) : hashEntry(hashedLargeEntry, key, sha256(value));
    return { key, value, hash };
  }

  const tree = readSubtree(0);
  if (bytesToHex(tree.hash) !== root) throw new Error("the proof belongs to another state");
  reader.finish();
  return tree;
}
