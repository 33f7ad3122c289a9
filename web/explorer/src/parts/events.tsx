import { type Event, type Operation, transferOf } from "@harbor/client/api";
import type { Node } from "../data/network.js";
import { exact, worded } from "../format.js";
import { type Column, Table } from "./layout.js";
import { AccountLink, UserText } from "./links.js";
import { Subject } from "./transfers.js";

/** The provider's events that only give the total of others: a slash is its holders' charges, and each of those its parts. */
const totals = new Set(["slash", "charge"]);

/** The columns that describe an event. A total stays out of the amounts, so that they add up to what moved. */
export function eventColumns<Row>(
  ledger: Node,
  eventOf: (row: Row) => Event | undefined,
  moreTotals: Row[] = [],
): Column<Row>[] {
  const isTotal = (row: Row) => ledger.id === 0 && (totals.has(eventOf(row)?.kind ?? "") || moreTotals.includes(row));
  const amountOf = (row: Row) => exact(eventOf(row)?.amount ?? 0);
  return [
    [
      "Event",
      (row) => (
        <>
          <UserText text={worded(eventOf(row)?.kind.replace("asset:", "asset ") ?? "")} />
          {isTotal(row) && <span class="muted"> of {amountOf(row)} in all, taken in the “charged” rows</span>}
        </>
      ),
    ],
    ["Subject", (row) => <Subject event={eventOf(row)} />, "minor"],
    ["Amount", (row) => <Amount event={isTotal(row) ? undefined : eventOf(row)} />, "number"],
    ["From", (row) => <AccountLink address={eventOf(row)?.from ?? ""} />],
    ["To", (row) => <AccountLink address={eventOf(row)?.to ?? ""} />],
  ];
}

/** The amount that an event moved. That of a transfer is in the row before it, and a foreign one always has its name. */
function Amount({ event }: { event: Event | undefined }) {
  if (!event?.amount || transferOf(event)) return null;
  return (
    <>
      {exact(event.amount)}
      {event.kind === "asset:moved" && " "}
      {event.kind === "asset:moved" && <Subject event={event} />}
    </>
  );
}

/** A list of events. */
export function Events({ ledger, events }: { ledger: Node; events: Event[] }) {
  // What was charged is then burned from the pool of stake, which is the same loss once more.
  const burns = events.filter(({ kind }, index) => kind === "burn" && events[index - 1]?.kind.startsWith("charged_"));
  return <Table rows={events} columns={eventColumns(ledger, (event: Event) => event, burns)} empty="There are none." />;
}

/** An operation's arguments, with each address as a link. */
export function Arguments({ operation: { argumentsJson } }: { operation: Operation }) {
  const parsed: unknown = JSON.parse(argumentsJson || "null");
  if (typeof parsed !== "object" || parsed === null) return <UserText text={argumentsJson} />;
  return (
    <span class="arguments">
      {Object.entries(parsed).map(([name, value]) => (
        <span key={name}>
          <span class="muted">{worded(name)}</span> <Value value={value} />
        </span>
      ))}
    </span>
  );
}

function Value({ value }: { value: unknown }) {
  if (typeof value === "number") return <>{exact(value)}</>;
  if (typeof value !== "string") return <UserText text={JSON.stringify(value)} />;
  return /^hb1[a-z0-9]{38}$/.test(value) ? <AccountLink address={value} /> : <UserText text={value} />;
}
