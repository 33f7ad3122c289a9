// Answers a module's calls from a proof. It is the part of package app in Go that a query can reach.

import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressLength } from "../chain/address.js";
import { Reader, Writer } from "../chain/codec.js";
import type { PartialState } from "../chain/state.js";
import type { Host } from "./guest.js";

/** The numbers of package internal/sandbox/abi. */
const calls = {
  ...{ spend: 32, sha256: 33, verifyEd25519: 34, verifyP256: 35 },
  ...{ get: 64, seek: 65, balance: 66, hasAccount: 67, supply: 68, assetBalance: 69, feeCredit: 70 },
  ...{ port: 71, outgoing: 72, nextBalance: 73, nextHolding: 74, nextFeeCredit: 75 },
  ...{ getOfBank: 76, seekOfBank: 77 },
};

/** Where the fields of an abi.Order lie. It starts with an account. */
const [assetAt, amountAt, orderBytes] = [40, 48, 56];

const [own, bank, balances, holdings, credits] = ["a/", "b/", "b//", "b/held/", "b/credit/"];

const keyOf = (prefix: string, ...parts: Uint8Array[]) => concatBytes(utf8ToBytes(prefix), ...parts);
const yesIf = (holds: boolean) => (holds ? new Uint8Array() : undefined);
/** A module's numbers are little-endian, and those in keys big-endian. */
const flipped = (digits: Uint8Array) => digits.slice().reverse();

/** Turns a stored amount, which may be absent, into a module's. */
function amountOf(stored?: Uint8Array): Uint8Array {
  return new Uint8Array(BigUint64Array.of(stored ? new Reader(stored).bigint() : 0n).buffer);
}

/** The libraries throw at some keys and signatures that are simply not valid. */
function verdictOf(verify: () => boolean): Uint8Array | undefined {
  try {
    return yesIf(verify());
  } catch {
    return undefined;
  }
}

/** Returns the host of one query on a ledger. A call throws if the proof leaves out what it reads. */
export function hostOver(state: PartialState, ledger: number): Host {
  /** A ledger that has never dealt with another has no record, and one that is no successor need not name its currency. */
  const port = () => {
    const stored = state.get(keyOf("b/port/")) ?? new Uint8Array(6);
    const named = new Reader(stored).uint();
    return { currency: named || ledger, rest: stored.subarray(new Writer().uint(named).finish().length) };
  };

  /** Returns the first entry of one of the bank's collections from a key on, as an order. */
  const next = (collection: string, ...from: Uint8Array[]) => {
    const entry = state.seek(keyOf(collection), keyOf(collection, ...from));
    if (!entry) return undefined;
    const [order, key] = [new Uint8Array(orderBytes), entry.key.subarray(collection.length)];
    order.set(key.subarray(0, addressLength));
    order.set(flipped(key.subarray(addressLength)), assetAt);
    order.set(amountOf(entry.value), amountAt);
    return order;
  };

  const readBank = (call: number, given: Uint8Array) => {
    const order = new Uint8Array(orderBytes);
    order.set(given.subarray(0, orderBytes));
    const [account, asset] = [order.subarray(0, addressLength), flipped(order.subarray(assetAt, assetAt + 4))];
    switch (call) {
      case calls.balance:
        return amountOf(state.get(keyOf(balances, account)));
      case calls.hasAccount:
        return yesIf(state.get(keyOf(balances, account)) !== undefined);
      case calls.supply:
        return amountOf(state.get(keyOf("b/supply")));
      case calls.assetBalance: {
        const id = new DataView(order.buffer).getUint32(assetAt, true);
        const isOwn = id === ledger || id === port().currency;
        return amountOf(state.get(isOwn ? keyOf(balances, account) : keyOf(holdings, account, asset)));
      }
      case calls.feeCredit:
        return amountOf(state.get(keyOf(credits, account)));
      case calls.port:
        return new Writer().uint(port().currency).raw(port().rest).finish();
      case calls.outgoing:
        return state.get(keyOf("b/out/", flipped(order.subarray(amountAt))));
      case calls.nextBalance:
        return next(balances, account);
      case calls.nextHolding:
        return next(holdings, account, asset);
      case calls.nextFeeCredit:
        return next(credits, account);
      default:
        throw new RangeError(`the module made call ${call}, which a query cannot make or this client does not know`);
    }
  };

  const seek = (namespace: string, prefix: Uint8Array, from: Uint8Array) => {
    const entry = state.seek(keyOf(namespace, prefix), keyOf(namespace, from));
    const key = entry?.key.subarray(namespace.length);
    return entry && key && concatBytes(Uint8Array.of(key.length), key, entry.value);
  };

  return (call, a, b, c) => {
    switch (call) {
      case calls.spend:
        return undefined;
      case calls.sha256:
        return sha256(a);
      case calls.verifyEd25519:
        return verdictOf(() => ed25519.verify(c, b, a, { zip215: true }));
      case calls.verifyP256:
        return verdictOf(() => a.length === 65 && p256.verify(c, b, a, { lowS: false }));
      case calls.get:
        return state.get(keyOf(own, a));
      case calls.seek:
        return seek(own, a, b);
      case calls.getOfBank:
        return state.get(keyOf(bank, a));
      case calls.seekOfBank:
        return seek(bank, a, b);
      default:
        return readBank(call, a);
    }
  };
}
