import { type GetTransactionResponse, transferOf } from "@harbor/client/api";
import { type Ledger, useNetwork } from "../data/network.js";
import { livePeriodMs, useReading } from "../data/poll.js";
import { query } from "../data/queries.js";
import { useTransferStatuses } from "../data/transfers.js";
import { exact, worded } from "../format.js";
import { Arguments, Events } from "../parts/events.js";
import { Badge, Card, Facts, Heading, Loaded, Table } from "../parts/layout.js";
import { AccountLink, BlockLink, LedgerLink, Moment, TransactionLink, UserText } from "../parts/links.js";
import { TransferCard } from "../parts/transfers.js";

const meanings: Record<string, string> = {
  pending: "It is in this node's pool, and in no block yet.",
  unknown: "This node has not seen it, or lacks blocks that could hold it. That is not final.",
  expired: "It is in no block of this ledger, and none can hold it any more.",
  failed: "It is saved, and changed nothing but the fee.",
  unchecked: "It is saved here, but the provider has yet to say whether a successor of this ledger lacks it.",
  undone: "It is saved here, but this ledger's successor took over from an earlier block, and lacks what it did.",
};

/** Returns the last block that no successor has undone, or nothing while only the provider could tell. */
function useHandover(ledger: Ledger): number | undefined {
  const { provider, heirOf, overview } = useNetwork();
  const isTakenOver = heirOf(ledger).id !== ledger.id;
  const handover = useReading(`${ledger.id} ${isTakenOver}`, async (call) => {
    if (!isTakenOver) return undefined;
    const { successor } = await query(provider.service, "lineage", { id: ledger.id }, call);
    return successor?.no_blocks ? 0 : (successor?.handover_height ?? Number.POSITIVE_INFINITY);
  }).value;
  if (isTakenOver) return handover;
  const hasNoSuccessor = overview.value || ledger.id === provider.id || ledger.state === "running";
  return hasNoSuccessor ? Number.POSITIVE_INFINITY : undefined;
}

/** One transaction. The page follows it until its status is final. */
export function TransactionPage({ ledger, id }: { ledger: Ledger; id: string }) {
  const reading = useReading<GetTransactionResponse>(
    id,
    async (call, last) =>
      last && !["pending", "unknown"].includes(last.status) ? last : ledger.service.getTransaction({ id }, call),
    livePeriodMs,
  );
  const handover = useHandover(ledger);
  let status = reading.value?.status;
  if (status === "succeeded") {
    if (handover === undefined) status = "unchecked";
    else if (Number(reading.value?.block?.header?.height) > handover) status = "undone";
  }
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
                  Meaning: status && meanings[status],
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
                  Sender: tx && <AccountLink address={tx.sender} whole />,
                  Memo: tx?.memo && <UserText text={tx.memo} />,
                  After: tx?.after && <TransactionLink ledger={ledger} id={tx.after} />,
                  "Fee allowed": tx && exact(tx.maxFee),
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
