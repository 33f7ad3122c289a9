import type { Transfer, TransferStatus } from "@harbor/client/api";
import type { Reading } from "../data/poll.js";
import { worded } from "../format.js";
import { Badge, Card, Facts, Loaded } from "./layout.js";
import { AccountLink, Currency, LedgerById, UserText } from "./links.js";
import { Money } from "./money.js";

const meanings: Record<string, string> = {
  returned: "The funds are back in the sender's account. The recipient got nothing.",
  never_left: "This ledger's successor started from before it. The funds are in the sender's account there.",
};

/** One transfer to another ledger, and where it stands. */
export function TransferCard({ transfer, reading }: { transfer: Transfer; reading: Reading<TransferStatus> }) {
  return (
    <Card title={`Transfer ${transfer.number}`}>
      <Loaded reading={reading}>
        {({ status, waiting_for, refusal }) => (
          <Facts
            of={{
              Status: <Badge state={status} />,
              Meaning: meanings[status],
              "Waits for": waiting_for !== undefined && <LedgerById id={waiting_for} />,
              Refused: refusal && <UserText text={worded(refusal)} />,
              Amount: (
                <>
                  <Money asset={transfer.asset} amount={transfer.amount} /> <Currency asset={transfer.asset} />
                </>
              ),
              To: (
                <>
                  <AccountLink address={transfer.to} on={transfer.destination} /> on{" "}
                  <LedgerById id={transfer.destination} />
                </>
              ),
            }}
          />
        )}
      </Loaded>
    </Card>
  );
}
