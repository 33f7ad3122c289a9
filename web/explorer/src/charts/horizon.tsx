import type { ComponentChildren } from "preact";
import { useNetwork } from "../data/network.js";
import type { Overview } from "../data/queries.js";
import { exact, percent } from "../format.js";
import { BlockLink, LedgerLink, Moment } from "../parts/links.js";
import { holderOf } from "../parts/withdrawals.js";

/** The provider's newest blocks, and how far along them each thing has come that the horizon waits for. */
export function HorizonChart({ overview: { height, horizon, held_by: wait } }: { overview: Overview }) {
  const { live, provider, home } = useNetwork();
  const start = Math.max(horizon - Math.max((height - horizon) / 6, 1), 0);
  const at = (block: number) => percent(Math.min(Math.max(block, start), height) - start, height - start, 2);
  const settings = provider.status?.settings ?? home.settings;
  // Only the horizon's own block has a known age here, so this lane is an estimate unless it is what holds the horizon.
  const oldEnough =
    wait?.reason === "unbonding_period"
      ? horizon
      : Math.max(horizon, height - Math.round(Number(settings?.unbondingPeriodMs) / Number(settings?.blockIntervalMs)));

  const lane = (key: string, label: ComponentChildren, through: number, applied: number, tone: string) => (
    <div key={key}>
      {label}
      <span class={`track ${tone}`}>
        <span class="applied" style={{ width: at(applied) }} />
        <span class="through" style={{ width: at(through) }} />
        <span class="line" style={{ left: at(horizon) }} />
      </span>
      <span class={`number ${tone}`}>{exact(through)}</span>
    </div>
  );
  return (
    <>
      <p>
        Stake that left by provider block <BlockLink height={horizon} /> is free.{" "}
        {wait && (
          <>
            The next block waits for{" "}
            <strong class={wait.reason === "unbonding_period" ? "" : "warn"}>{holderOf(wait)}</strong>
            {wait.reason !== "unbonding_period" &&
              (wait.latest ? (
                <>
                  , and is freed <Moment at={wait.latest} /> at the latest
                </>
              ) : (
                ", until that or a vote frees it"
              ))}
            .
          </>
        )}
      </p>
      <div class="lanes horizon">
        {lane("age", <span class="muted">unbonding</span>, oldEnough, 0, "age")}
        {live.slice(1).map((ledger) => {
          const holds = wait?.reason === "consumers" && wait.waiting_for.includes(ledger.name);
          return lane(
            ledger.key,
            <LedgerLink ledger={ledger} />,
            ledger.record?.matured_through ?? 0,
            Number(ledger.status?.providerHeight ?? 0),
            holds ? "warn" : "",
          );
        })}
        <div>
          <span />
          <span class="ends muted">
            <span style={{ marginLeft: at(horizon) }}>horizon {exact(horizon)}</span>
            <span>newest {exact(height)}</span>
          </span>
        </div>
      </div>
      <p class="legend">
        <span>
          <i class="age" />
          old enough
        </span>
        <span>
          <i class="second" />
          acknowledged
        </span>
        <span>
          <i class="last" />
          applied
        </span>
        <span>
          <i class="most" />
          holds the horizon
        </span>
      </p>
    </>
  );
}
