// The small things that name something, and lead to it.

import type { Ledger } from "../data/network.js";
import { abridged, exact, relative, timestamp } from "../format.js";
import { link } from "../route.js";

/** A ledger's name. */
export const LedgerLink = ({ ledger }: { ledger: Ledger }) => <a href={link("ledger", ledger.handle)}>{ledger.name}</a>;

/** A block's height. `ledger` is a name or an id, and by default the provider. */
export function BlockLink({ ledger = "provider", height }: { ledger?: string | number; height: number | bigint }) {
  return height > 0 ? (
    <a href={link("ledger", ledger, "block", height)}>{exact(height)}</a>
  ) : (
    <span title="The genesis">0</span>
  );
}

/** A transaction's id. Only its end is shown, since ids of one moment all begin alike. */
export const TransactionLink = ({ ledger, id }: { ledger: Ledger; id: string }) => (
  <a class="code" title={id} href={link("ledger", ledger.handle, "tx", id)}>
    …{id.slice(-10)}
  </a>
);

/** An address, or nothing for nobody. */
export function AccountLink({ address, whole }: { address: string; whole?: boolean }) {
  return address ? (
    <a class="code" title={address} href={link("account", address)}>
      {whole ? address : abridged(address)}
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
