// The operations of the built-in applications. Ledger.application has those of any other.

import { parseAddress, parseParty } from "../chain/address.js";
import { sortedByName, Writer } from "../chain/codec.js";
import type { Operation } from "../chain/transaction.js";
import type { builtInForms } from "./forms.gen.js";

function operation(kind: keyof typeof builtInForms, write: (out: Writer) => Writer): Operation {
  return { kind, body: write(new Writer()).finish(), builtIn: true };
}

/** Pays an account in the ledger's own currency. */
export const pay = (to: string, amount: number) => operation("pay", (out) => out.raw(parseAddress(to)).uint(amount));

/** Opens an account, and adds to its fee credit, which pays its fees and nothing else. Every ledger has it. */
export const sponsor = (account: string, amount: number) =>
  operation("harbor-sponsor", (out) => out.raw(parseAddress(account)).uint(amount));

/** The operations on any ledger's currency, which every ledger has. An asset is the id of the ledger that issued it. */
export const assets = {
  pay: (to: string, asset: number, amount: number) =>
    operation("harbor-pay", (out) => out.raw(parseAddress(to)).uint(asset).uint(amount)),
  /** Sends funds to an account on the ledger with an id. The memo, of up to 64 bytes, travels with them. */
  send: (funds: { ledger: number; to: string; asset: number; amount: number; memo?: string }) =>
    operation("harbor-send", (out) =>
      out
        .uint(funds.ledger)
        .raw(parseAddress(funds.to))
        .uint(funds.asset)
        .uint(funds.amount)
        .string(funds.memo ?? ""),
    ),
};

const freezing = (frozen: number) => (account: string) =>
  operation("harbor-freeze", (out) => out.raw(parseAddress(account)).byte(frozen));
const pausing = (paused: number) => () => operation("harbor-pause", (out) => out.byte(paused));
const allowance = (allowed: number) => (ledger: number) =>
  operation("harbor-allow", (out) => out.uint(ledger).byte(allowed));

/** What the issuer of a ledger's own currency may do there. */
export const issuer = {
  mint: (to: string, amount: number) => operation("harbor-mint", (out) => out.raw(parseAddress(to)).uint(amount)),
  /** Destroys funds that the issuer holds. */
  burn: (amount: number) => operation("harbor-burn", (out) => out.uint(amount)),
  freeze: freezing(1),
  unfreeze: freezing(0),
  pause: pausing(1),
  unpause: pausing(0),
  /** Lets the currency go to a ledger. A successor goes by the id of its currency. */
  allow: allowance(1),
  forbid: allowance(0),
};

/** The provider's operations on stake. */
export const stake = {
  delegate: (validator: string, amount: number) => operation("delegate", (out) => out.string(validator).uint(amount)),
  undelegate: (validator: string, amount: number) =>
    operation("undelegate", (out) => out.string(validator).uint(amount)),
  redelegate: (from: string, to: string, amount: number) =>
    operation("redelegate", (out) => out.string(from).string(to).uint(amount)),
  /** Moves the sender's rewards to its balances: all of them, or those earned with some validators. */
  claim: (validators: string[] = []) => operation("claim", (out) => out.list(validators, (name) => out.string(name))),
};

/** The operations of a ledger of game items. */
export const items = {
  /** Without `to`, the sender is the first owner. */
  mint: (item: number, { to, attributes = {} }: { to?: string; attributes?: Record<string, string> } = {}) => {
    const sorted = sortedByName(Object.entries(attributes));
    return operation("mint", (out) =>
      out
        .uint(item)
        .raw(parseParty(to))
        .list(sorted, ([name, value]) => out.string(name).string(value)),
    );
  },
  give: (item: number, to: string) => operation("give", (out) => out.uint(item).raw(parseAddress(to))),
  burn: (item: number) => operation("burn", (out) => out.uint(item)),
  sell: (item: number, price: number) => operation("sell", (out) => out.uint(item).uint(price)),
  cancel: (item: number) => operation("cancel", (out) => out.uint(item)),
  buy: (item: number, price: number) => operation("buy", (out) => out.uint(item).uint(price)),
};

/** The operations of a lending ledger. */
export const loans = {
  deposit: (amount: number) => operation("deposit", (out) => out.uint(amount)),
  withdraw: (amount: number) => operation("withdraw", (out) => out.uint(amount)),
  borrow: (amount: number) => operation("borrow", (out) => out.uint(amount)),
  repay: (amount: number) => operation("repay", (out) => out.uint(amount)),
  liquidate: (borrower: string, amount: number) =>
    operation("liquidate", (out) => out.raw(parseAddress(borrower)).uint(amount)),
};
