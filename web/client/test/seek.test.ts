import assert from "node:assert/strict";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { PartialState } from "../src/chain/state.js";

let seed = 1;
function draw(below: number): number {
  seed = (seed * 48271) % 2147483647;
  return seed % below;
}

const word = (longest: number) => Array.from({ length: draw(longest + 1) }, () => "abcz"[draw(4)]).join("");
const bitsOf = (key: string) =>
  [...utf8ToBytes(key)]
    .map((byte) => (0x8000 | (byte << 7)).toString(2))
    .join("")
    .padEnd(80, "0");

/** Builds the tree of some sorted keys, and a proof from which subtrees are left out at random. */
function prove(keys: string[], leavesOut: () => boolean): { hash: Uint8Array; proof: Uint8Array } {
  const [first = "", last = ""] = [keys[0], keys.at(-1)];
  let hash: Uint8Array;
  let proof: Uint8Array;
  if (keys.length === 1) {
    const key = concatBytes(Uint8Array.of(first.length), utf8ToBytes(first));
    hash = sha256(concatBytes(Uint8Array.of(3), key));
    proof = concatBytes(Uint8Array.of(2), key, Uint8Array.of(0));
  } else {
    const at = [...bitsOf(first)].findIndex((bit, place) => bit !== bitsOf(last)[place]);
    const halves = ["0", "1"].map((bit) =>
      prove(
        keys.filter((key) => bitsOf(key)[at] === bit),
        leavesOut,
      ),
    );
    hash = sha256(concatBytes(Uint8Array.of(2, 0, at), ...halves.map((half) => half.hash)));
    proof = concatBytes(Uint8Array.of(1, 0, at), ...halves.map((half) => half.proof));
  }
  return { hash, proof: leavesOut() ? concatBytes(Uint8Array.of(0), hash) : proof };
}

test("a seek in a proof gives the true next entry, or throws if a node has left that out", () => {
  let refusals = 0;
  for (let round = 0; round < 400; round++) {
    const isWhole = round % 2 === 0;
    const keys = [...new Set(Array.from({ length: 1 + draw(30) }, () => `k${word(3)}`))].sort();
    const { hash, proof } = prove(keys, () => !isWhole && draw(8) === 0);
    const state = new PartialState(bytesToHex(hash), proof);
    for (let left = 30; left > 0; left--) {
      const prefix = `k${word(1)}`;
      const from = prefix + word(2);
      let found: Uint8Array | undefined;
      try {
        found = state.seek(utf8ToBytes(prefix), utf8ToBytes(from))?.key;
      } catch (error) {
        assert.ok(!isWhole, String(error));
        refusals++;
        continue;
      }
      assert.equal(
        found && new TextDecoder().decode(found),
        keys.find((key) => key.startsWith(prefix) && key >= from),
      );
    }
  }
  assert.ok(refusals > 0);
});
