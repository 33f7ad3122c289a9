import { type Event, transferOf } from "@harbor/client/api";
import { assetMoved, type Entry, entriesOf, isMovement } from "../data/entries.js";
import { type Ledger, useNetwork } from "../data/network.js";
import { exact, worded } from "../format.js";
import { type Column, Table } from "./layout.js";
import { AccountLink, Currency, ItemLink, LedgerLink, UserText } from "./links.js";
import { isBuiltIn, Money } from "./money.js";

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

/** Who gave or who got. A transfer names its true ends, each on its own ledger, and a return pays its sender. */
function Party({ ledger, entry: { event, movement }, side }: { ledger: Ledger; entry: Entry; side: "from" | "to" }) {
  const { ledgers, heirOf } = useNetwork();
  const transfer = transferOf(event);
  if (event.kind === "asset:returned")
    return side === "to" ? <AccountLink address={event.from} on={ledger.id} /> : null;
  if (!transfer) return <AccountLink address={(movement ?? event)[side]} on={ledger.id} />;
  const isHere = (event.kind === "asset:sent") === (side === "from");
  const far = ledgers.find(({ id }) => id === (side === "from" ? transfer.origin : transfer.destination));
  return <AccountLink address={event[side]} on={isHere || !far ? ledger.id : heirOf(far).id} />;
}

/** The columns that describe an entry. Only movements have amounts, with a sign if the row has its `change`. */
export function entryColumns<Row extends Entry & { change?: bigint }>(ledger: Ledger): Column<Row>[] {
  return [
    [
      "Event",
      (row) => (
        <span class="prose">
          <UserText text={nameOf(row.event)} />
          {row.event.amount > 0 && (!row.movement || row.change === 0n) && (
            <span class="muted">
              : <Figure ledger={ledger} event={row.event} />
            </span>
          )}
        </span>
      ),
    ],
    ["Subject", (row) => <Subject ledger={ledger} entry={row} />],
    ["Amount", (row) => <Amount ledger={ledger} entry={row} change={row.change} />, "number"],
    ["From", (row) => <Party ledger={ledger} entry={row} side="from" />],
    ["To", (row) => <Party ledger={ledger} entry={row} side="to" />],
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

function Amount({ ledger, entry: { event, movement }, change }: { ledger: Ledger; entry: Entry; change?: bigint }) {
  if (!movement) return null;
  const asset = assetMoved(movement, ledger.currency);
  return (
    <>
      <Money asset={asset} amount={change ?? movement.amount} isSigned={change !== undefined} />{" "}
      {(asset !== ledger.currency || assetOf(ledger, event) !== undefined) && <Currency asset={asset} />}
    </>
  );
}

/** The number in an event that changed no balance, such as a price, a debt or stake. */
function Figure({ ledger, event }: { ledger: Ledger; event: Event }) {
  const asset = assetOf(ledger, event);
  const funds = <Money asset={asset ?? ledger.currency} amount={event.amount} />;
  if (asset !== undefined)
    return (
      <>
        {funds} <Currency asset={asset} />
      </>
    );
  if (event.kind === "fee:sponsored") return <>{funds}, which pays only fees</>;
  // A commission's amount is a rate, in millionths.
  if (ledger.id === 0 && event.kind === "commission") return <>{Number(event.amount) / 10_000}%</>;
  if (ledger.id === 0 && totals.has(event.kind)) return <>{funds} in all, taken in the “charged” rows</>;
  return isBuiltIn(ledger) || isMovement(event) ? funds : exact(event.amount);
}

/** A list of events. */
export function Events({ ledger, events }: { ledger: Ledger; events: Event[] }) {
  return <Table rows={entriesOf(events, ledger.application)} columns={entryColumns(ledger)} empty="There are none." />;
}
