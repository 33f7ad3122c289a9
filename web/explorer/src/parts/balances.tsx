// What an account holds, in every currency and on every ledger.

import { type Ledger, type Node, useNetwork } from "../data/network.js";
import { slowPeriodMs, useReadings } from "../data/poll.js";
import { type Holding, query, queryHoldings } from "../data/queries.js";
import { exact } from "../format.js";
import { Badge, Card, Notice, Table } from "./layout.js";
import { Currency, LedgerLink } from "./links.js";

/** A retired ledger's funds stay on it until a successor has them, and then count there alone. */
function useHolders(): Ledger[] {
  const { ledgers, heirOf } = useNetwork();
  return ledgers.filter((ledger) => ledger.state !== "launching" && heirOf(ledger).id === ledger.id);
}

function Place({ ledger }: { ledger: Ledger }) {
  return (
    <>
      <LedgerLink ledger={ledger} /> {ledger.state === "retired" && <Badge state="retired" />}
    </>
  );
}

/** The balance of each ledger's own currency, and what became of each retired ledger. */
export function Balances({ account }: { account: string }) {
  const { ledgers, heirOf } = useNetwork();
  const holders = useHolders();
  const balanceOf = useReadings<Node, number>(
    holders,
    ({ service }, call) => query(service, "balance", { account }, call),
    slowPeriodMs,
  );
  const balanceOn = (ledger: Ledger) => {
    const { value, problem } = balanceOf(ledger);
    return problem ? <span class="prose bad">{problem}</span> : value !== undefined && exact(value);
  };
  return (
    <Card title="Balances">
      <Table
        rows={holders}
        empty=""
        columns={[
          ["Ledger", (ledger) => <Place ledger={ledger} />],
          ["Balance", balanceOn, "number"],
        ]}
      />
      {holders.some(({ state }) => state === "retired") && (
        <p class="muted">What is held on a retired ledger is frozen until another ledger takes it over.</p>
      )}
      {ledgers
        .filter((ledger) => heirOf(ledger).id !== ledger.id)
        .map((ledger) => (
          <p key={ledger.key} class="muted">
            What was held on <LedgerLink ledger={ledger} /> is now on <LedgerLink ledger={heirOf(ledger)} />.
          </p>
        ))}
    </Card>
  );
}

/** What is held away from the ledger that issued it. */
export function ForeignBalances({ account }: { account: string }) {
  const holders = useHolders();
  const holdingsOf = useReadings<Node, Holding[]>(
    holders,
    ({ service }, call) => queryHoldings(service, account, call),
    slowPeriodMs,
  );
  const foreign = holders.flatMap((on) => holdingsOf(on).value?.map((held) => ({ on, ...held })) ?? []);
  const unread = holders.filter((on) => holdingsOf(on).problem);
  if (foreign.length + unread.length === 0) return null;
  return (
    <Card title="Other ledgers' currencies">
      {unread.map((on) => (
        <Notice key={on.key}>
          {holdingsOf(on).value ? "Out of date" : "Not available"} on <LedgerLink ledger={on} />:{" "}
          {holdingsOf(on).problem}.
        </Notice>
      ))}
      <Table
        rows={foreign}
        empty="None in what could be read."
        columns={[
          ["Held on", ({ on }) => <Place ledger={on} />],
          ["Issued by", ({ asset }) => <Currency asset={asset} />],
          ["Balance", ({ amount }) => exact(amount), "number"],
        ]}
      />
    </Card>
  );
}
