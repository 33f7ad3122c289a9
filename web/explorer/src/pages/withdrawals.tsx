import { HorizonChart } from "../charts/horizon.js";
import { useNetwork } from "../data/network.js";
import { slowPeriodMs, useReading } from "../data/poll.js";
import { query } from "../data/queries.js";
import { Card, Heading, Loaded, usePages } from "../parts/layout.js";
import { Withdrawals } from "../parts/withdrawals.js";

/** The horizon, and every withdrawal that waits for it. */
export function WithdrawalsPage() {
  const { provider, overview } = useNetwork();
  const [request, buttons] = usePages<object>({});
  const reading = useReading(
    JSON.stringify(request),
    (call) => query(provider.service, "withdrawals", request, call),
    slowPeriodMs,
  );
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
        {buttons(reading.value?.next)}
      </Card>
    </>
  );
}
