import { fateOf, useLastHeight } from "../data/ending.js";
import { assetMoved } from "../data/entries.js";
import type { Ledger } from "../data/network.js";
import { slowPeriodMs } from "../data/poll.js";
import { type Line, readStatement, type Statement, type Sum } from "../data/statement.js";
import { exact } from "../format.js";
import { entryColumns } from "./events.js";
import { Badge, Card, type Column, Loaded, Notice, Table } from "./layout.js";
import { BlockLink, Currency, Moment, TransactionLink } from "./links.js";
import { Money } from "./money.js";
import { usePages } from "./pages.js";

/** What an account did on one ledger, a page at a time, and how that page adds up. */
export function AccountStatement({ ledger, account }: { ledger: Ledger; account: string }) {
  const [reading, buttons] = usePages<Statement>({
    name: "activity",
    read: (cursor, call, last) => readStatement(ledger, account, cursor, call, last),
    next: ({ activity }) => activity.older,
    periodMs: slowPeriodMs,
    labels: ["Newer", "Older"],
  });
  const [found, lastHeight] = [reading.value?.activity, useLastHeight(ledger)];
  const blockOf = ({ height }: Line) => {
    const fate = fateOf(height, lastHeight);
    return (
      <>
        <BlockLink ledger={ledger.id} height={height} /> {fate !== "succeeded" && <Badge state={fate} />}
      </>
    );
  };
  const balanceOf = ({ movement, balance }: Line) =>
    movement && balance !== undefined && <Money asset={assetMoved(movement, ledger.currency)} amount={balance} />;
  return (
    <>
      {reading.value && <Sums ledger={ledger} statement={reading.value} />}
      <Card
        title={`Activity on ${ledger.label}`}
        note={found && `in blocks ${exact(found.from)} to ${exact(found.to)}`}
      >
        <Loaded reading={reading}>
          {({ lines }) => (
            <Table
              rows={lines.toReversed()}
              empty="It has no activity in these blocks."
              columns={[
                ...entryColumns<Line>(ledger).toSpliced(3, 0, ["Balance", balanceOf, "number"]),
                ["Transaction", ({ id }) => id && <TransactionLink ledger={ledger} id={id} />],
                ["Block", blockOf],
                ["Time", ({ timeMs }) => <Moment at={timeMs} />],
              ]}
            />
          )}
        </Loaded>
        {buttons}
      </Card>
    </>
  );
}

function Sums({ ledger, statement: { sums, problem } }: { ledger: Ledger; statement: Statement }) {
  const column = (head: string, part: Exclude<keyof Sum, "asset">, isSigned = false): Column<Sum> => [
    head,
    (sum) => <Money asset={sum.asset} amount={sum[part]} isSigned={isSigned} />,
    "number",
  ];
  return (
    <Card title={`Sums on ${ledger.label}`} note="of the page of activity below">
      {sums ? (
        <Table
          rows={sums}
          empty=""
          columns={[
            ["Currency", ({ asset }) => <Currency asset={asset} />],
            column("Opening", "opening"),
            column("In", "received", true),
            column("Out", "spent", true),
            column("Closing", "closing"),
          ]}
        />
      ) : (
        <Notice tone="warn">The balances are not known: {problem}.</Notice>
      )}
    </Card>
  );
}
