// The small things that name something, and lead to it.

import { keylessAccounts } from "../data/keyless.js";
import { type Ledger, useNetwork } from "../data/network.js";
import { abridged, exact, relative, timestamp } from "../format.js";
import { link } from "../route.js";

/** A ledger's name. */
export const LedgerLink = ({ ledger }: { ledger: Ledger }) => <a href={link("ledger", ledger.id)}>{ledger.label}</a>;

/** A ledger's name, given its id. */
export function LedgerById({ id }: { id: number }) {
  const ledger = useNetwork().ledgers.find((one) => one.id === id);
  return ledger ? <LedgerLink ledger={ledger} /> : <>ledger {id}</>;
}

/** A currency, by the name of the ledger whose own it is now. */
export function Currency({ asset }: { asset: number }) {
  const { ledgers, heirOf } = useNetwork();
  const issuer = ledgers.find(({ id }) => id === asset);
  return <LedgerById id={issuer ? heirOf(issuer).id : asset} />;
}

/** An item's id. */
export const ItemLink = ({ ledger, item }: { ledger: Ledger; item: number | string }) => (
  <a href={link("ledger", ledger.id, "item", item)}>item {item}</a>
);

/** A block's height. `ledger` is an id, and by default the provider's. */
export function BlockLink({ ledger = 0, height }: { ledger?: number; height: number | bigint }) {
  return height > 0 ? (
    <a href={link("ledger", ledger, "block", height)}>{exact(height)}</a>
  ) : (
    <span title="The genesis">0</span>
  );
}

/** A transaction's id. Only its end is shown, since ids of one moment all begin alike. */
export const TransactionLink = ({ ledger, id }: { ledger: Ledger; id: string }) => (
  <a class="code" title={id} href={link("ledger", ledger.id, "tx", id)}>
    …{id.slice(-10)}
  </a>
);

/** An address, the name of an account without a key, or nothing for nobody. It opens `on` a ledger, given by its id. */
export function AccountLink({ address, on, whole }: { address: string; on: number; whole?: boolean }) {
  const name = keylessAccounts.get(address)?.name;
  return address ? (
    <a class={name ? undefined : "code"} title={address} href={`${link("account", address)}?ledger=${on}`}>
      {name ?? (whole ? address : abridged(address))}
    </a>
  ) : null;
}

/** A validator's name. */
export const ValidatorLink = ({ name }: { name: string }) => <a href={link("validator", name)}>{name}</a>;

/** A moment, by its distance from now. `whole` spells it out too. */
export function Moment({ at, whole }: { at: string | number | bigint; whole?: boolean }) {
  const ms = typeof at === "string" ? Date.parse(at) : Number(at);
  return <time title={timestamp(ms)}>{whole ? `${timestamp(ms)} (${relative(ms)})` : relative(ms)}</time>;
}

/** What a user wrote. It is set apart, so that its direction marks cannot reorder the text around it. */
export const UserText = ({ text }: { text: string }) => <bdi class="user-text">{text}</bdi>;
