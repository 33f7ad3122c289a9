import { type AskLedger, locateTransfer, type Transfer, type TransferStatus } from "@harbor/client/api";
import { type Ledger, useNetwork } from "./network.js";
import { livePeriodMs, type Reading, useReadings } from "./poll.js";
import { query } from "./queries.js";

/** Follows transfers that a ledger sent, until the fate of each is final. */
export function useTransferStatuses(
  sender: Ledger,
  transfers: Transfer[],
): (transfer: Transfer) => Reading<TransferStatus> {
  const { ledgers } = useNetwork();
  const keyed = (transfer: Transfer) => ({ key: `${transfer.origin}:${transfer.number}`, transfer });
  const statusOf = useReadings<ReturnType<typeof keyed>, TransferStatus>(
    transfers.map(keyed),
    async ({ transfer }, call, last) => {
      const ask: AskLedger = async <T>(id: number, name: string, request: object, minHeight?: number) => {
        const ledger = ledgers.find((one) => one.id === id);
        if (!ledger) throw new Error(`ledger ${id} is not listed yet`);
        return (await query(ledger.service, name as "passage", request, call, minHeight)) as T;
      };
      return last && !["in_flight", "unknown"].includes(last.status) ? last : locateTransfer(transfer, ask, sender.id);
    },
    livePeriodMs,
  );
  return (transfer) => statusOf(keyed(transfer));
}
