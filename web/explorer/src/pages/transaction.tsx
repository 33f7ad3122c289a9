import { type GetTransactionResponse, transferOf } from "@harbor/client/api";
import { fateOf, useLastHeight } from "../data/ending.js";
import type { Ledger } from "../data/network.js";
import { livePeriodMs, useReading } from "../data/poll.js";
import { useTransferStatuses } from "../data/transfers.js";
import { exact, worded } from "../format.js";
import { Arguments } from "../parts/arguments.js";
import { Events } from "../parts/events.js";
import { KeyLinks } from "../parts/keys.js";
import { Badge, Card, Facts, Heading, Loaded, Table } from "../parts/layout.js";
import { AccountLink, BlockLink, LedgerLink, Moment, TransactionLink, UserText } from "../parts/links.js";
import { Money } from "../parts/money.js";
import { TransferCard } from "../parts/transfers.js";

const meanings: Record<string, string> = {
  pending: "It is in this node's pool, and in no block yet.",
  unknown: "This node has not seen it, or lacks blocks that could hold it. That is not final.",
  expired: "It is in no block of this ledger, and none can hold it any more.",
  failed: "It is saved, and changed nothing but the fee.",
  already_done: "It took only the fee, since the same transaction has succeeded with another fee or payer.",
  unchecked: "It is saved here, but the provider has yet to say whether its block still counts.",
  undone: "It is saved here, but this ledger was ended at an earlier block, so no successor has what it did.",
};

/** One transaction. The page follows it until its status is final. */
export function TransactionPage({ ledger, id }: { ledger: Ledger; id: string }) {
  const reading = useReading<GetTransactionResponse>(
    id,
    async (call, last) =>
      last && !["pending", "unknown"].includes(last.status) ? last : ledger.service.getTransaction({ id }, call),
    livePeriodMs,
  );
  const lastHeight = useLastHeight(ledger);
  let status = reading.value?.status;
  if (status === "succeeded") status = fateOf(Number(reading.value?.block?.header?.height), lastHeight);
  const transfers = reading.value?.result?.result?.events.flatMap((event) => transferOf(event) ?? []) ?? [];
  const statusOf = useTransferStatuses(ledger, transfers);
  // To its sender, a transaction whose funds came back has not succeeded. So the heading tells of the funds.
  const outcomes = transfers.map((transfer) => statusOf(transfer).value?.status ?? "unknown");
  const headline =
    transfers.length > 0
      ? outcomes.map((outcome) => (outcome === "unknown" ? "sent" : outcome))
      : [status ?? []].flat();
  return (
    <>
      <Heading above={<LedgerLink ledger={ledger} />} title="Transaction">
        {[...new Set(headline)].map((state) => (
          <Badge key={state} state={state} />
        ))}
      </Heading>
      <Loaded reading={reading}>
        {({ transaction: tx, result, block }) => (
          <>
            <Card title="Summary">
              <Facts
                of={{
                  Id: <code>{id}</code>,
                  Meaning: status && meanings[result?.result?.failure === "already_done" ? "already_done" : status],
                  Failure: result?.result?.failure && (
                    <span class="bad">
                      <UserText text={worded(result.result.failure)} />
                    </span>
                  ),
                  Block: block?.header && (
                    <>
                      <BlockLink ledger={ledger.id} height={block.header.height} />, at index {result?.index}
                    </>
                  ),
                  Time: block?.header && <Moment at={block.header.timeMs} whole />,
                  Sender: tx && <AccountLink address={tx.sender} on={ledger.id} whole />,
                  [tx?.proposal ? "Last approval by" : "Signed by"]: !!tx?.keys.length && (
                    <KeyLinks keys={tx.keys} on={ledger.id} />
                  ),
                  Proposal:
                    !!tx?.proposal && `${exact(tx.proposal)}. Its earlier approvals are in the sender’s activity`,
                  "Fee paid by": tx?.payer && <AccountLink address={tx.payer} on={ledger.id} whole />,
                  Memo: tx?.memo && <UserText text={tx.memo} />,
                  After: tx?.after && <TransactionLink ledger={ledger} id={tx.after} />,
                  "Fee allowed": tx && <Money asset={ledger.currency} amount={tx.maxFee} />,
                  Expiry: tx && <Moment at={tx.expiryMs} whole />,
                }}
              />
            </Card>
            {tx && (
              <>
                {transfers.map((transfer) => (
                  <TransferCard key={transfer.number} transfer={transfer} reading={statusOf(transfer)} />
                ))}
                <Card title="Operations">
                  <Table
                    rows={tx.operations}
                    empty=""
                    columns={[
                      [
                        "Operation",
                        ({ kind }) => (
                          <strong>
                            <UserText text={kind} />
                          </strong>
                        ),
                      ],
                      ["Arguments", (operation) => <Arguments ledger={ledger} operation={operation} />],
                    ]}
                  />
                </Card>
                <Card title="Events">
                  <Events ledger={ledger} events={result?.result?.events ?? []} />
                </Card>
              </>
            )}
          </>
        )}
      </Loaded>
    </>
  );
}
