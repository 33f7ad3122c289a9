import { useNetwork } from "../data/network.js";
import { slowPeriodMs, useReading } from "../data/poll.js";
import { type Loss, queryAll } from "../data/queries.js";
import { exact, sum } from "../format.js";
import { Card, Loaded, Table } from "./layout.js";
import { BlockLink, LedgerById, ValidatorLink } from "./links.js";

/** What penalties have taken from an account, and why. The provider's state keeps this, so it outlasts the blocks. */
export function Losses({ account }: { account: string }) {
  const { service } = useNetwork().provider;
  const reading = useReading(
    account,
    async (call) => (await queryAll(service, "losses", { account }, call)).flatMap((page) => page.losses),
    slowPeriodMs,
  );
  const { value, problem } = reading;
  if (!value?.length && !problem) return null;
  return (
    <Card title="Lost to penalties" note={value && `${exact(sum(value, ({ amount }) => amount))} in all`}>
      <Loaded reading={reading}>
        {(losses) => (
          <Table
            rows={losses.toReversed()}
            empty="None so far."
            columns={[
              ["Penalty", ({ penalty }) => `Penalty ${penalty.number}`],
              ["Lost", ({ amount }) => exact(amount), "number"],
              ["Why", (loss) => <Why loss={loss} />],
            ]}
          />
        )}
      </Loaded>
    </Card>
  );
}

function Why({ loss: { stake, provider_height, penalty: p } }: { loss: Loss }) {
  return (
    <span class="prose">
      <ValidatorLink name={p.validator} />{" "}
      {p.offence === "downtime" ? "was down for too long" : "signed two conflicting votes"} on{" "}
      <LedgerById id={p.ledger_id} />. That costs {p.fraction} of the stake behind it
      {!!stake && (
        <>
          , and this account had {exact(stake)} with it after provider block <BlockLink height={provider_height} />
        </>
      )}
      .{!p.settled && " The penalty is still being collected."}
    </span>
  );
}
