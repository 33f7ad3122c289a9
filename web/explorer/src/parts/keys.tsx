import { Fragment } from "preact";
import type { Node } from "../data/network.js";
import { slowPeriodMs, useReadings } from "../data/poll.js";
import { type KeysReport, query } from "../data/queries.js";
import { Unread, useHolders } from "./balances.js";
import { Card, Table } from "./layout.js";
import { AccountLink, Currency, LedgerLink, Moment, UserText } from "./links.js";
import { Money } from "./money.js";

/** Some keys, side by side. */
export function KeyLinks({ keys, on }: { keys: string[]; on: number }) {
  return (
    <span class="beside prose">
      {keys.map((key) => (
        <Fragment key={key}>
          <AccountLink address={key} on={on} />{" "}
        </Fragment>
      ))}
    </span>
  );
}

function powersIn({ threshold, keys = [], invited, sessions, proposals }: KeysReport) {
  const unopened = invited ? "Nothing until it is opened" : "Nothing, and it cannot be paid here";
  return [
    { keys, power: threshold ? `Anything, by ${threshold} of ${keys.length}` : unopened, until: "" },
    ...sessions.map(({ key, until, operations = [], budgets = [], pays_fees }) => ({
      keys: [key],
      until,
      power: (
        <>
          Session: <UserText text={[...operations, ...(pays_fees ? ["others’ fees"] : [])].join(", ")} />
          {budgets.map(({ asset, amount }) => (
            <span key={asset}>
              ; <Money asset={asset} amount={amount} /> <Currency asset={asset} /> left
            </span>
          ))}
        </>
      ),
    })),
    ...proposals.map(({ number, until, approvals }) => ({
      keys: approvals,
      until,
      power: `Proposal ${number}, approved by ${approvals.length} of ${threshold}`,
    })),
  ];
}

/** Who can act for an account on each ledger, unless that is its own key everywhere. */
export function Keys({ account }: { account: string }) {
  const asked = useHolders();
  const reportOf = useReadings<Node, KeysReport>(
    asked,
    ({ service }, call) => query(service, "harbor-account", { account }, call),
    slowPeriodMs,
  );
  const rows = asked.flatMap((ledger) => {
    const { value } = reportOf(ledger);
    return value ? powersIn(value).map((row) => ({ ...row, ledger })) : [];
  });
  if (rows.every(({ keys }) => keys.join() === account) && !asked.some((ledger) => reportOf(ledger).problem))
    return null;
  return (
    <Card title="Keys">
      <Unread readingOf={reportOf} />
      <Table
        rows={rows}
        empty=""
        columns={[
          ["Ledger", ({ ledger }) => <LedgerLink ledger={ledger} />],
          ["May do", ({ power }) => <span class="prose">{power}</span>],
          ["Keys", ({ keys, ledger }) => <KeyLinks keys={keys} on={ledger.id} />],
          ["Until", ({ until }) => until && <Moment at={Date.parse(until)} whole />],
        ]}
      />
    </Card>
  );
}
