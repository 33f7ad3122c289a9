import { type AskLedger, type Event, locateTransfer, type Transfer, transferOf } from "@harbor/client/api";
import { useNetwork } from "../data/network.js";
import { livePeriodMs, useReading } from "../data/poll.js";
import { query } from "../data/queries.js";
import { exact, worded } from "../format.js";
import { Badge, Card, Facts, Loaded } from "./layout.js";
import { AccountLink, LedgerLink, UserText } from "./links.js";

/** A ledger or its currency, by id. A retired one shows its id too, since another may have its name. */
export function LedgerById({ id }: { id: number }) {
  const ledger = useNetwork().ledgers.find((one) => one.id === id);
  if (!ledger) return <>ledger {id}</>;
  return (
    <>
      <LedgerLink ledger={ledger} />
      {ledger.handle !== ledger.name && ` (${id})`}
    </>
  );
}

/** An event's subject, with the ledgers of one about assets by name. */
export function Subject({ event }: { event: Event | undefined }) {
  const transfer = event && transferOf(event);
  if (event?.kind === "asset:moved") return <LedgerById id={Number(event.subject)} />;
  if (!transfer) return <UserText text={event?.subject ?? ""} />;
  return (
    <>
      <LedgerById id={transfer.origin} /> → <LedgerById id={transfer.destination} />{" "}
      <UserText text={transfer.memo ?? worded(transfer.refusal ?? "")} />
    </>
  );
}

/** One transfer to another ledger, followed until it is delivered or returned. */
export function TransferCard({ transfer }: { transfer: Transfer }) {
  const { ledgers } = useNetwork();
  const reading = useReading<Awaited<ReturnType<typeof locateTransfer>>>(
    `${transfer.origin}:${transfer.number}`,
    async (call, last) => {
      const ask: AskLedger = async <T,>(id: number, name: string, request: object) => {
        const ledger = ledgers.find((one) => one.id === id);
        if (!ledger) throw new Error(`ledger ${id} is not listed yet`);
        return (await query(ledger.service, name as "passage", request, call)) as T;
      };
      return last?.status === "delivered" || last?.status === "returned" ? last : locateTransfer(transfer, ask);
    },
    livePeriodMs,
  );
  return (
    <Card title={`Transfer ${transfer.number}`}>
      <Loaded reading={reading}>
        {({ status, waiting_for, refusal }) => (
          <Facts
            of={{
              Status: <Badge state={worded(status)} />,
              "Waits for": waiting_for !== undefined && <LedgerById id={waiting_for} />,
              Refused: refusal && <UserText text={worded(refusal)} />,
              Amount: (
                <>
                  {exact(transfer.amount)} <LedgerById id={transfer.asset} />
                </>
              ),
              To: (
                <>
                  <AccountLink address={transfer.to} /> on <LedgerById id={transfer.destination} />
                </>
              ),
            }}
          />
        )}
      </Loaded>
    </Card>
  );
}
