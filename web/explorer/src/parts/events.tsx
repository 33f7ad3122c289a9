import { type Event, type Operation, parseExact, stringifyExact, transferOf } from "@harbor/client/api";
import { type Entry, joined } from "../data/entries.js";
import type { Ledger } from "../data/network.js";
import { exact, worded } from "../format.js";
import { type Column, Table } from "./layout.js";
import { AccountLink, Currency, ItemLink, LedgerLink, UserText } from "./links.js";
import { Money } from "./money.js";

/** The provider's events that only give the total of others: a slash is its holders' charges, and each of those its parts. */
const totals = new Set(["slash", "slash_raised", "charge"]);

const kindNames = new Map([
  ["asset:moved", "transfer"],
  ["asset:sent", "transfer sent"],
  ["asset:arrived", "transfer arrived"],
  ["asset:returned", "transfer returned"],
  ["fee:sponsored", "fee credit given"],
  ["asset:frozen", "account frozen"],
  ["asset:unfrozen", "account unfrozen"],
  ["asset:paused", "currency paused"],
  ["asset:resumed", "currency unpaused"],
  ["asset:allowed", "destination allowed"],
  ["asset:forbidden", "destination forbidden"],
  ["keys:set", "keys set"],
  ["keys:granted", "session granted"],
  ["keys:revoked", "session revoked"],
  ["keys:proposed", "proposal made"],
  ["keys:approved", "proposal approved"],
  ["keys:withdrawn", "approval withdrawn"],
]);

const nameOf = ({ kind, from }: Event) =>
  kind === "transfer" && !from ? "mint" : (kindNames.get(kind) ?? worded(kind));

/** Returns the currency of an event that names one. Any other amount is in its ledger's own. */
function assetOf(ledger: Ledger, event: Event): number | undefined {
  const isReward = ledger.id === 0 && (event.kind === "claim" || event.kind === "fees_shared");
  return isReward || event.kind === "asset:moved" ? Number(event.subject) : transferOf(event)?.asset;
}

/** Returns who gave and who got. A transfer names its true sender, who is also the one that a return pays. */
function partiesOf({ event, movement }: Entry): { from: string; to: string } {
  if (event.kind === "asset:returned") return { from: "", to: event.from };
  return transferOf(event) ? event : (movement ?? event);
}

/** A sponsored account sees the event without its movement, since the funds went to the pool of credit. */
const isCredit = ({ event, movement }: Entry) => event.kind === "fee:sponsored" && !movement;

/** The columns that describe an entry. A total stays out of the amounts, so that they add up to what moved. */
export function entryColumns<Row extends Entry>(ledger: Ledger, moreTotals: Row[] = []): Column<Row>[] {
  const isTotal = (row: Row) => ledger.id === 0 && (totals.has(row.event.kind) || moreTotals.includes(row));
  return [
    [
      "Event",
      (row) => (
        <span class="prose">
          <UserText text={nameOf(row.event)} />
          {isTotal(row) && <span class="muted"> of {exact(row.event.amount)} in all, taken in the “charged” rows</span>}
          {isCredit(row) && (
            <span class="muted">
              : <Money asset={ledger.currency} amount={row.event.amount} />, which pays only fees
            </span>
          )}
        </span>
      ),
    ],
    ["Subject", (row) => <Subject ledger={ledger} entry={row} />],
    ["Amount", (row) => !isTotal(row) && !isCredit(row) && <Amount ledger={ledger} event={row.event} />, "number"],
    ["From", (row) => <AccountLink address={partiesOf(row).from} />],
    ["To", (row) => <AccountLink address={partiesOf(row).to} />],
  ];
}

function Subject({ ledger, entry: { event, memo } }: { ledger: Ledger; entry: Entry }) {
  const transfer = transferOf(event);
  // A transfer names a line of ledgers by its first.
  const end = (id: number) => (id === ledger.currency ? <LedgerLink ledger={ledger} /> : <Currency asset={id} />);
  if (transfer)
    return (
      <span class="prose">
        {end(transfer.origin)} → {end(transfer.destination)} <UserText text={transfer.memo ?? memo ?? ""} />{" "}
        {transfer.refusal && (
          <span class="warn">
            <UserText text={worded(transfer.refusal)} />
          </span>
        )}
      </span>
    );
  if (/^asset:((un)?frozen|paused|resumed|allowed|forbidden)$/.test(event.kind))
    return <Currency asset={Number(event.subject.split(":").at(-1))} />;
  if (!event.subject || assetOf(ledger, event) !== undefined) return null;
  if (ledger.application === "items" && event.kind.startsWith("item_"))
    return <ItemLink ledger={ledger} item={event.subject} />;
  return <UserText text={event.subject} />;
}

function Amount({ ledger, event }: { ledger: Ledger; event: Event }) {
  // A commission's amount is a rate, in millionths.
  if (ledger.id === 0 && event.kind === "commission") return <>{Number(event.amount) / 10_000}%</>;
  if (!event.amount) return null;
  const asset = assetOf(ledger, event);
  return (
    <>
      <Money asset={asset ?? ledger.currency} amount={event.amount} />{" "}
      {asset !== undefined && <Currency asset={asset} />}
    </>
  );
}

/** A list of events. */
export function Events({ ledger, events }: { ledger: Ledger; events: Event[] }) {
  const entries = joined(
    events.map((event) => ({ event })),
    ledger.application,
  );
  // What was charged is then burned from the pool of stake, which is the same loss once more.
  const burns = entries.filter(
    ({ event }, index) => event.kind === "burn" && entries[index - 1]?.event.kind.startsWith("charged_"),
  );
  return <Table rows={entries} columns={entryColumns(ledger, burns)} empty="There are none." />;
}

const builtIn = ["payments", "items", "lending"];

/** An operation's arguments, with each address, item and currency as a link. */
export function Arguments({ ledger, operation }: { ledger: Ledger; operation: Operation }) {
  const parsed = parseExact(operation.argumentsJson || "null");
  if (typeof parsed !== "object" || parsed === null) return <UserText text={operation.argumentsJson} />;
  const shown = (name: string, value: unknown) => {
    if (typeof value === "string")
      return name !== "memo" && /^hb1[a-z0-9]{38}$/.test(value) ? (
        <AccountLink address={value} />
      ) : (
        <UserText text={value} />
      );
    if (typeof value === "bigint") return exact(value);
    if (typeof value !== "number") return <UserText text={stringifyExact(value)} />;
    if (ledger.application === "items" && name === "item") return <ItemLink ledger={ledger} item={value} />;
    if (operation.kind.startsWith("harbor-") && name === "asset") return <Currency asset={value} />;
    // A builder's "amount" may count anything.
    const isMoney =
      name === "amount" && (operation.kind.startsWith("harbor-") || builtIn.includes(ledger.application ?? ""));
    return isMoney ? (
      <Money asset={"asset" in parsed ? Number(parsed.asset) : ledger.currency} amount={value} />
    ) : (
      exact(value)
    );
  };
  return (
    <span class="arguments">
      {Object.entries(parsed).map(([name, value]) => (
        <span key={name}>
          <span class="muted">{worded(name)}</span> {shown(name, value)}
        </span>
      ))}
    </span>
  );
}
