// The operations on an account's keys, which every ledger has. docs/accounts.md explains them.

import { sha256 } from "@noble/hashes/sha2.js";
import { base64urlnopad } from "@scure/base";
import { parseAddress } from "../chain/address.js";
import { Writer } from "../chain/codec.js";
import type { Draft, Operation } from "../chain/transaction.js";
import type { builtInForms } from "./forms.gen.js";

/** Any `threshold` of these keys may act together. Each is named by its address. */
export interface Keychain {
  threshold: number;
  keys: readonly string[];
}

/** Lets one key act for an account by itself, within limits. */
export interface Session {
  /** The address of the session key. */
  key: string;
  untilMs: number;
  /** The kinds that it may send. */
  operations?: readonly string[];
  /** What may leave the account through it, fees included. An asset that has none cannot be spent. */
  budgets?: readonly { asset: number; amount: number }[];
  /** Lets it sign for the account as the payer of others' transactions. */
  paysFees?: boolean;
}

const operation = (kind: keyof typeof builtInForms, out: Writer): Operation => ({
  kind,
  body: out.finish(),
  builtIn: true,
});
const withAddress = (address: string) => new Writer().raw(parseAddress(address));

function writeKeychain(out: Writer, { threshold, keys }: Keychain): Writer {
  if (!Number.isInteger(threshold) || threshold < 1 || threshold > keys.length) {
    throw new RangeError("a threshold is from 1 to the number of keys");
  }
  return out.byte(threshold).list(keys, (key) => out.raw(parseAddress(key)));
}

const fingerprintOf = (keychain: Keychain) => sha256(writeKeychain(new Writer(), keychain).finish());

export const accounts = {
  /** Makes a shared account. Its address is the `to` of the receipt's event `keys:set`. Use another salt for a second with the same keys. */
  create: (keychain: Keychain, salt = 0) =>
    operation("harbor-create", writeKeychain(new Writer(), keychain).uint(salt)),
  /** Replaces the sender's keys on this ledger, and ends its sessions and proposals. */
  setKeys: (keychain: Keychain) => operation("harbor-keys", writeKeychain(new Writer(), keychain)),
  /** Fails unless the sender has these keys. Put it before a `setKeys` that you derived from them, lest that undo another change. */
  expectKeys: (keychain: Keychain) => operation("harbor-expect-keys", new Writer().raw(fingerprintOf(keychain))),
  grant({ key, untilMs, operations = [], budgets = [], paysFees = false }: Session): Operation {
    const out = withAddress(key).uint(untilMs);
    out.list(operations, (kind) => out.string(kind)).list(budgets, ({ asset, amount }) => out.uint(asset).uint(amount));
    return operation("harbor-grant", out.byte(Number(paysFees)));
  },
  revoke: (key: string) => operation("harbor-revoke", withAddress(key)),
  /** An officer sends this from its key's own account. The proposal's number is the `subject` of the event `keys:proposed`. */
  propose(account: string, { operations, memo = "" }: Pick<Draft, "operations" | "memo">, untilMs: number): Operation {
    const out = withAddress(account);
    out.list(operations, ({ kind, body }) => out.string(kind).bytes(body));
    return { ...operation("harbor-propose", out.string(memo).uint(untilMs)), holds: operations };
  },
  /** Every officer but the last sends this. The last signs the proposed draft, with its `proposal`. */
  approve: (account: string, proposal: number, { withdraw = false } = {}) =>
    operation("harbor-approve", withAddress(account).uint(proposal).byte(Number(withdraw))),
  /** Returns the memo with which a shared account's transfer to itself invites it to another ledger. */
  invitation: (keychain: Keychain) => `keys:${base64urlnopad.encode(fingerprintOf(keychain))}`,
  /** Gives an invited account its keys. Any sender may do that. */
  open: (account: string, keychain: Keychain) =>
    operation("harbor-open", writeKeychain(withAddress(account), keychain)),
};
