import type { GetStatusResponse, GetTransactionResponse } from "@harbor/client/api";
import { useEffect } from "preact/hooks";
import { type Ledger, type Node, readStatus, useNetwork } from "../data/network.js";
import { slowPeriodMs, useReadings } from "../data/poll.js";
import type { ValidatorRecord } from "../data/queries.js";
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

/** Finds a ledger, validator, account, block or transaction. A single match opens at once. */
export function SearchPage({ text }: { text: string }) {
  const { home, ledgers, live } = useNetwork();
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
  const retired = measured.filter(({ state }) => state === "retired");
  const statusOf = useReadings<Node, GetStatusResponse>(retired, (node, call) => readStatus(home, node, call));
  const withHeights = ledgers.map((ledger) => ({ ...ledger, status: ledger.status ?? statusOf(ledger).value }));

  const holders = asked.filter((ledger) =>
    ["succeeded", "failed", "pending"].includes(lookupOn(ledger).value?.status ?? ""),
  );
  const matches = [
    ...holders.map((ledger) => ({
      kind: "transaction",
      label: `on ${ledger.name}`,
      href: link("ledger", ledger.handle, "tx", wanted),
    })),
    ...matchesOf(wanted, withHeights, validators.value ?? []),
  ];
  const silent = [
    ...asked.filter((ledger) => lookupOn(ledger).problem).map(({ name }) => name),
    ...measured.filter((ledger) => ledger.problem ?? statusOf(ledger).problem).map(({ name }) => name),
    ...(validators.problem ? ["the list of validators"] : []),
  ];
  const isWaiting =
    live.some(({ state }) => state === "connecting") ||
    [validators, ...asked.map(lookupOn), ...retired.map(statusOf)].some(({ value, problem }) => !value && !problem);
  const only = matches.length === 1 && (!isWaiting || holders.length === 1) ? matches[0]?.href : undefined;
  useEffect(() => {
    if (only) location.replace(only);
  }, [only]);

  const nothing =
    silent.length > 0
      ? "There is no match in what could be searched."
      : "Nothing matches. Try an address, a transaction's id, a height such as “quill 120”, or the name of a ledger or validator.";
  return (
    <>
      <Heading above="Search" title={text} />
      {silent.length > 0 && <Notice>The search could not reach {listed(silent)}.</Notice>}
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

function matchesOf(wanted: string, ledgers: Ledger[], validators: ValidatorRecord[]): Match[] {
  if (/^hb1[a-z0-9]{38}$/.test(wanted)) return [{ kind: "account", label: wanted, href: link("account", wanted) }];
  const [, ledgerName, digits] = /^(?:(\S+)\s+)?(\d[\d,]*)$/.exec(wanted) ?? [];
  const height = Number(digits?.replaceAll(",", ""));
  const named = [
    ...ledgers.map(({ name, handle }) => ({ kind: "ledger", label: name, href: link("ledger", handle) })),
    ...validators.map(({ name }) => ({ kind: "validator", label: name, href: link("validator", name) })),
  ];
  const whole = named.filter(({ label }) => label === wanted);
  return [
    ...ledgers
      .filter(
        ({ name, status }) => height > 0 && (ledgerName ? name === ledgerName : status && height <= status.height),
      )
      .map(({ name, handle }) => ({
        kind: "block",
        label: `${exact(height)} of ${name}`,
        href: link("ledger", handle, "block", height),
      })),
    ...validators
      .filter(({ key }) => key === wanted)
      .map(({ name }) => ({ kind: "signing key", label: `of ${name}`, href: link("validator", name) })),
    ...(whole.length > 0 ? whole : named.filter(({ label }) => label.includes(wanted))),
  ];
}
