import { HorizonChart } from "../charts/horizon.js";
import { useNetwork } from "../data/network.js";
import { slowPeriodMs } from "../data/poll.js";
import { query } from "../data/queries.js";
import { Card, Heading, Loaded } from "../parts/layout.js";
import { cursorOf, requestOf, usePages } from "../parts/pages.js";
import { Withdrawals } from "../parts/withdrawals.js";

/** The horizon, and every withdrawal that waits for it. */
export function WithdrawalsPage() {
  const { provider, overview } = useNetwork();
  const [reading, buttons] = usePages({
    name: "page",
    read: async (cursor, call) => query(provider.service, "withdrawals", requestOf(cursor), call),
    next: cursorOf,
    periodMs: slowPeriodMs,
  });
  return (
    <>
      <Heading title="Withdrawals">
        <p class="muted">
          Stake is paid once its unbonding period has passed and every consumer has acknowledged that it left. Until
          then it can be slashed.
        </p>
      </Heading>
      <Card title="Horizon">
        <Loaded reading={overview}>{(value) => <HorizonChart overview={value} />}</Loaded>
      </Card>
      <Card title="Waiting" note="in the order of payment">
        <Loaded reading={reading}>
          {({ withdrawals, next }) =>
            withdrawals.length === 0 && next ? (
              <p class="muted">This part of the queue holds only redelegations.</p>
            ) : (
              <Withdrawals withdrawals={withdrawals} />
            )
          }
        </Loaded>
        {buttons}
      </Card>
    </>
  );
}
