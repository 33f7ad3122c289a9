import type { GetStatusResponse, GetTransactionResponse } from "@harbor/client/api";
import { useEffect } from "preact/hooks";
import { keylessAccounts } from "../data/keyless.js";
import { type Ledger, type Node, readStatus, useNetwork } from "../data/network.js";
import { slowPeriodMs, useReadings } from "../data/poll.js";
import { findItem, type ItemLookup, isKnown, type ValidatorRecord } from "../data/queries.js";
import { useValidators } from "../data/validators.js";
import { exact, listed } from "../format.js";
import { Card, Heading, Notice, Table } from "../parts/layout.js";
import { link } from "../route.js";

const mostMatches = 100;

interface Match {
  kind: string;
  label: string;
  href: string;
}

/** Finds a ledger, validator, account, block, item or transaction. A single match opens at once. */
export function SearchPage({ text }: { text: string }) {
  const { home, ledgers, live, heirOf } = useNetwork();
  const wanted = text.trim().toLowerCase();
  const validators = useValidators();
  const asked = /^[0-9a-f]{64}$/.test(wanted) ? ledgers.filter(({ state }) => state !== "launching") : [];
  // A transaction that is not there yet may come.
  const lookupOn = useReadings<Node, GetTransactionResponse>(
    asked,
    ({ service }, call) => service.getTransaction({ id: wanted }, call),
    slowPeriodMs,
  );
  // The frame keeps no height of a retired ledger.
  const measured = /^\d[\d,]*$/.test(wanted) ? ledgers.filter(({ state }) => state !== "launching") : [];
  const retired = [...measured, ...asked].filter(({ state }) => state === "retired");
  const statusOf = useReadings<Node, GetStatusResponse>(retired, (node, call) => readStatus(home, node, call));
  const withHeights = ledgers.map((ledger) => ({ ...ledger, status: ledger.status ?? statusOf(ledger).value }));

  const { number, ledgerName, isItem } = parseNumber(wanted);
  const games = ledgers.filter(
    (ledger) =>
      Number.isSafeInteger(number) &&
      ledger.application === "items" &&
      ledger.state !== "launching" &&
      (ledgerName ? ledger.name === ledgerName : heirOf(ledger).id === ledger.id),
  );
  const itemOn = useReadings<Node, ItemLookup>(games, ({ service }, call) => findItem(service, number, call));
  const owned = games.filter((ledger) => itemOn(ledger).value?.found);

  const holders = asked.filter((ledger) => isKnown(lookupOn(ledger).value));
  const matches = [
    // The page of an item that nobody owns says whether it was burned.
    ...(isItem && owned.length === 0 ? games : owned).map((ledger) => ({
      kind: "item",
      label: `item ${number} of ${ledger.label}`,
      href: link("ledger", ledger.id, "item", number),
    })),
    ...holders.map((ledger) => ({
      kind: "transaction",
      label: `on ${ledger.label}`,
      href: link("ledger", ledger.id, "tx", wanted),
    })),
    ...matchesOf(wanted, withHeights, validators.value ?? []),
  ];
  const silent = [
    ...ledgers
      .filter(
        (ledger) =>
          lookupOn(ledger).problem ??
          itemOn(ledger).problem ??
          statusOf(ledger).problem ??
          (measured.includes(ledger) && ledger.problem),
      )
      .map(({ label }) => label),
    ...(validators.problem ? ["the list of validators"] : []),
  ];
  const pruned = withHeights
    .filter((ledger) => lookupOn(ledger).value?.status === "unknown" && (ledger.status?.firstHeight ?? 0n) > 1n)
    .map(({ label }) => label);
  const isWaiting =
    live.some(({ state }) => state === "connecting") ||
    [validators, ...asked.map(lookupOn), ...retired.map(statusOf), ...games.map(itemOn)].some(
      ({ value, problem }) => !value && !problem,
    );
  const only = matches.length === 1 && (!isWaiting || holders.length === 1) ? matches[0]?.href : undefined;
  useEffect(() => {
    if (only) location.replace(only);
  }, [only]);

  const nothing =
    silent.length + pruned.length > 0
      ? "There is no match in what could be searched."
      : "Nothing matches. Try an address, a transaction's id, a height such as “quill 120”, “item 7”, or the name of a ledger or validator.";
  return (
    <>
      <Heading above="Search" title={text} />
      {silent.length > 0 && <Notice>The search could not reach {listed(silent)}.</Notice>}
      {pruned.length > 0 && <Notice>This host lacks the older blocks of {listed(pruned)}.</Notice>}
      <Card title="Matches">
        <Table
          rows={matches.slice(0, mostMatches)}
          empty={isWaiting ? "Searching…" : nothing}
          columns={[
            ["Kind", ({ kind }) => kind],
            ["Match", ({ href, label }) => <a href={href}>{label}</a>],
          ]}
        />
      </Card>
    </>
  );
}

/** Reads "120", "quill 120", "item 7" or "tessel item 7". Without a number, that is NaN. */
function parseNumber(wanted: string): { number: number; ledgerName?: string; isItem: boolean } {
  const [, ledgerName, item, digits] = /^(?:(\S+)\s+)??(item\s*)?#?(\d[\d,]*)$/.exec(wanted) ?? [];
  return { number: Number(digits?.replaceAll(",", "")), ledgerName, isItem: item !== undefined };
}

function matchesOf(wanted: string, ledgers: Ledger[], validators: ValidatorRecord[]): Match[] {
  if (/^hb1[a-z0-9]{38}$/.test(wanted)) return [{ kind: "account", label: wanted, href: link("account", wanted) }];
  const { number, ledgerName, isItem } = parseNumber(wanted);
  const height = isItem ? 0 : number;
  const named = [
    ...ledgers.map(({ name, label, id }) => ({ kind: "ledger", name, label, href: link("ledger", id) })),
    ...validators.map(({ name }) => ({ kind: "validator", name, label: name, href: link("validator", name) })),
    ...[...keylessAccounts].map(([address, { name }]) => ({
      kind: "account",
      name,
      label: name,
      href: link("account", address),
    })),
  ];
  const whole = named.filter(({ name }) => name === wanted);
  return [
    ...ledgers
      .filter(
        ({ name, status }) => height > 0 && (ledgerName ? name === ledgerName : status && height <= status.height),
      )
      .map(({ label, id }) => ({
        kind: "block",
        label: `${exact(height)} of ${label}`,
        href: link("ledger", id, "block", height),
      })),
    ...validators
      .filter(({ key }) => key === wanted)
      .map(({ name }) => ({ kind: "signing key", label: `of ${name}`, href: link("validator", name) })),
    ...(whole.length > 0 ? whole : named.filter(({ name }) => name.includes(wanted))),
  ];
}
