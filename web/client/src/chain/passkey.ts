import { p256 } from "@noble/curves/nist.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { addressOf, boundKey, boundPoint } from "./key.js";
import type { Assertion } from "./seals.js";
import type { Signer } from "./signer.js";

/** WebAuthn's number for ECDSA on P-256 with SHA-256. */
const es256 = -7;
const pointLength = 65;

const random = () => crypto.getRandomValues(new Uint8Array(32));

/** A key that the user's device keeps, and unlocks by a fingerprint or a PIN. It works only in a browser, on the site that created it. */
export class Passkey implements Signer {
  readonly id: string;
  readonly publicKey: string;
  /** The account that the key controls on every ledger. */
  readonly address: string;

  /** Takes a passkey's JSON. Store that, since a device gives the public key only once. None of it is secret. */
  constructor({ id, publicKey }: { id: string; publicKey: string }) {
    [this.id, this.publicKey, this.address] = [id, publicKey, addressOf(publicKey)];
  }

  /** Has the browser make a passkey. The device shows the user both names. */
  static async create({ site, user }: { site: string; user: string }): Promise<Passkey> {
    const credential = (await navigator.credentials.create({
      publicKey: {
        rp: { name: site },
        user: { id: random(), name: user, displayName: user },
        challenge: random(),
        pubKeyCredParams: [{ type: "public-key", alg: es256 }],
        authenticatorSelection: { residentKey: "preferred", userVerification: "required" },
      },
    })) as PublicKeyCredential;
    const info = (credential.response as AuthenticatorAttestationResponse).getPublicKey();
    if (!info) throw new Error("the browser gave no public key for the passkey");
    // The point ends a SubjectPublicKeyInfo.
    const point = p256.Point.fromBytes(new Uint8Array(info).subarray(-pointLength));
    const publicKey = boundKey(point.toBytes(true), location.origin);
    return new Passkey({ id: bytesToHex(new Uint8Array(credential.rawId)), publicKey });
  }

  /** Asks the user. */
  async sign(digest: Uint8Array, { signal }: { signal?: AbortSignal } = {}): Promise<Assertion> {
    const credential = (await navigator.credentials.get({
      signal,
      publicKey: {
        challenge: digest.slice(),
        // A passkey of release 0.4.0 is not bound, and its device may be unable to verify anybody.
        userVerification: boundPoint(this.publicKey) ? "required" : "preferred",
        allowCredentials: [{ type: "public-key", id: hexToBytes(this.id).slice() }],
      },
    })) as PublicKeyCredential;
    const { authenticatorData, clientDataJSON, signature } = credential.response as AuthenticatorAssertionResponse;
    return {
      authenticatorData: new Uint8Array(authenticatorData),
      clientDataJSON: new Uint8Array(clientDataJSON),
      signature: p256.Signature.fromBytes(new Uint8Array(signature), "der").toBytes("compact"),
    };
  }
}
