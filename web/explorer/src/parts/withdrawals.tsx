import type { Wait, Withdrawal } from "../data/queries.js";
import { exact, listed } from "../format.js";
import { type Column, Table } from "./layout.js";
import { AccountLink, BlockLink, Moment, ValidatorLink } from "./links.js";

/** Names what a withdrawal, or the horizon, waits for first. */
export function holderOf({ reason, waiting_for }: Wait): string {
  const holders = {
    unbonding_period: "the unbonding period",
    consumers: listed(waiting_for),
    penalty: "a penalty that is being settled",
    payout_queue: "older payouts",
  };
  return holders[reason];
}

function Why({ wait }: { wait: Wait }) {
  if (wait.reason === "consumers")
    return (
      <span class="prose warn" title={wait.waiting_for.join(", ")}>
        {holderOf(wait)} to acknowledge it
      </span>
    );
  const others = wait.waiting_for.length > 0 && <span class="muted">, and {listed(wait.waiting_for)}</span>;
  return (
    <span class="prose" title={wait.waiting_for.join(", ")}>
      {holderOf(wait)}
      {others}
    </span>
  );
}

/** Withdrawals, each with why it waits and until when. */
export function Withdrawals({ withdrawals }: { withdrawals: Withdrawal[] }) {
  const owner: Column<Withdrawal>[] = withdrawals[0]?.account
    ? [["Account", (w) => <AccountLink address={w.account ?? ""} on={0} />]]
    : [];
  return (
    <Table
      rows={withdrawals}
      empty="No withdrawal is waiting."
      columns={[
        ...owner,
        ["Amount", (w) => exact(w.amount), "number"],
        ["Waits for", (w) => <Why wait={w} />],
        ["From", (w) => <ValidatorLink name={w.validator} />],
        ["Left in block", (w) => <BlockLink height={w.height} />, "number"],
        ["Unbonded", (w) => <Moment at={w.earliest} />, "number minor"],
        ["Paid at the latest", (w) => (w.latest ? <Moment at={w.latest} /> : "after a vote"), "number"],
      ]}
    />
  );
}
