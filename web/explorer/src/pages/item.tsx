import type { Ledger } from "../data/network.js";
import { slowPeriodMs, useReading } from "../data/poll.js";
import { findItem } from "../data/queries.js";
import { Card, Facts, Heading, Loaded, Table } from "../parts/layout.js";
import { AccountLink, LedgerLink, UserText } from "../parts/links.js";
import { Money } from "../parts/money.js";
import { Retirement } from "../parts/succession.js";

/** One item of a game: who has it, who made it, and what it is. */
export function ItemPage({ ledger, item }: { ledger: Ledger; item: number }) {
  const reading = useReading(String(item), (call) => findItem(ledger.service, item, call), slowPeriodMs);
  return (
    <>
      <Heading above={<LedgerLink ledger={ledger} />} title={`Item ${item}`} />
      <Retirement ledger={ledger} place={["item", item]} />
      <Loaded reading={reading}>
        {({ found, absence }) =>
          found ? (
            <>
              <Card title="Summary">
                <Facts
                  of={{
                    Owner: <AccountLink address={found.owner} on={ledger.id} whole />,
                    "Minted by": <AccountLink address={found.minter} on={ledger.id} whole />,
                    Price: found.price ? <Money asset={ledger.currency} amount={found.price} /> : "not for sale",
                  }}
                />
              </Card>
              <Card title="Attributes">
                <Table
                  rows={Object.entries(found.attributes ?? {})}
                  empty="It has none."
                  columns={[
                    ["Name", ([name]) => <UserText text={name} />],
                    ["Value", ([, value]) => <UserText text={value} />],
                  ]}
                />
              </Card>
            </>
          ) : (
            <p>Nobody owns it: {absence}.</p>
          )
        }
      </Loaded>
    </>
  );
}
