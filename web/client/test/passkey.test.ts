import assert from "node:assert/strict";
import { test } from "node:test";
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { verifySeal } from "../src/chain/seals.js";
import { Passkey } from "../src/index.js";

const [touched, unlocked, game] = [1, 5, "https://game.example"];
const [secret, digest] = [p256.utils.randomSecretKey(), new Uint8Array(32)];
const point = p256.getPublicKey(secret, false);

function holds({ publicKey }: Passkey, flags: number, origin: string): boolean {
  const authenticatorData = new Uint8Array(37).fill(flags, 32, 33);
  const challenge = base64urlnopad.encode(digest);
  const clientDataJSON = utf8ToBytes(JSON.stringify({ type: "webauthn.get", challenge, origin }));
  const signature = p256.sign(concatBytes(authenticatorData, sha256(clientDataJSON)), secret);
  return verifySeal({ publicKey, signed: { authenticatorData, clientDataJSON, signature } }, digest);
}

test("a new passkey signs only when unlocked, and on its own site", async () => {
  const create = async () => ({ rawId: digest, response: { getPublicKey: () => point } });
  Object.defineProperties(globalThis, {
    location: { value: { origin: game } },
    navigator: { value: { credentials: { create } } },
  });
  const passkey = new Passkey(JSON.parse(JSON.stringify(await Passkey.create({ site: "Game", user: "ann" }))));
  assert.ok(holds(passkey, unlocked, game));
  assert.ok(!holds(passkey, touched, game));
  assert.ok(!holds(passkey, unlocked, "https://forum.game.example"));
});

test("a passkey of release 0.4.0 still signs on a device that verifies nobody", () => {
  assert.ok(holds(new Passkey({ id: "", publicKey: bytesToHex(point) }), touched, game));
});
