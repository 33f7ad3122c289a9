import type { Event, Operation } from "@harbor/client/api";
import { exact, worded } from "../format.js";
import { type Column, Table } from "./layout.js";
import { AccountLink, UserText } from "./links.js";

/** The columns that describe an event. */
export function eventColumns<Row>(eventOf: (row: Row) => Event | undefined): Column<Row>[] {
  return [
    ["Event", (row) => <UserText text={worded(eventOf(row)?.kind ?? "")} />],
    ["Subject", (row) => <UserText text={eventOf(row)?.subject ?? ""} />, "minor"],
    ["Amount", (row) => (eventOf(row)?.amount ? exact(eventOf(row)?.amount ?? 0) : ""), "number"],
    ["From", (row) => <AccountLink address={eventOf(row)?.from ?? ""} />],
    ["To", (row) => <AccountLink address={eventOf(row)?.to ?? ""} />],
  ];
}

/** A list of events. */
export function Events({ events }: { events: Event[] }) {
  return <Table rows={events} columns={eventColumns((event: Event) => event)} empty="There are none." />;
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
