import { HeatMap } from "../charts/attendance.js";
import { HorizonChart } from "../charts/horizon.js";
import { CadenceChart, RateChart } from "../charts/small.js";
import { StakeChart } from "../charts/stake.js";
import { type Ledger, type Node, useNetwork } from "../data/network.js";
import { type Beat, paceOf, readBeats } from "../data/pace.js";
import { livePeriodMs, useReadings } from "../data/poll.js";
import { attendanceWindow, useAttendance, useValidators } from "../data/validators.js";
import { compact, counted, exact, listed, percent, sum } from "../format.js";
import { Badge, Card, Heading, Loaded, Table, Tile } from "../parts/layout.js";
import { BlockLink, LedgerLink } from "../parts/links.js";
import { Behind, Lease } from "../parts/standing.js";
import { holderOf } from "../parts/withdrawals.js";
import { link } from "../route.js";

/** The front page: the whole network, live. */
export function OverviewPage() {
  const { ledgers, live, overview, outages, heirOf } = useNetwork();
  const beatsOf = useReadings<Node, Beat[]>(live, readBeats, livePeriodMs);
  const [validators, attendanceOf] = [useValidators(), useAttendance()];
  const paceOfRunning = (ledger: Ledger) =>
    ledger.status?.state === "running" || ledger.state === "retiring" ? paceOf(beatsOf(ledger).value ?? []) : undefined;

  const troubled = live.filter(({ state }) => state !== "running" && state !== "connecting");
  const seated = validators.value?.filter((validator) => validator.in_set);
  const statuses = (validators.value ?? []).map(({ name, status }) => (outages.down.has(name) ? "down" : status));
  const unusual = [...new Set(statuses)].filter((status) => status !== "active");
  const o = overview.value;
  return (
    <>
      <div class="unseen">
        <Heading title="Network" />
      </div>
      <div class="tiles">
        <Tile
          label="Ledgers running"
          value={`${live.filter(({ state }) => state === "running").length} of ${live.length}`}
        >
          {troubled.length > 0 ? (
            <span class="bad">{listed(troubled.map(({ name, state }) => `${name} ${state}`))}</span>
          ) : (
            `the provider and ${counted(live.length - 1, "consumer")}`
          )}
        </Tile>
        <Tile
          label="Transactions a second"
          value={exact(Math.round(sum(live, (ledger) => paceOfRunning(ledger)?.rate ?? 0)))}
        >
          on all ledgers
        </Tile>
        <Tile label="Validators" value={seated?.length}>
          {seated && (
            <span class={unusual.includes("down") ? "bad" : undefined}>
              {listed(unusual.map((kind) => `${statuses.filter((status) => status === kind).length} ${kind}`)) ||
                (troubled.length > 0 ? "none known to be down" : "all active")}
            </span>
          )}
        </Tile>
        <Tile label="Staked" value={o && compact(o.staked)}>
          {o && `of a supply of ${compact(o.supply)}`}
        </Tile>
        <Tile label="Horizon" value={o && exact(o.horizon)}>
          {o?.held_by && (
            <span class={o.held_by.reason === "unbonding_period" ? "" : "warn"}>held by {holderOf(o.held_by)}</span>
          )}
        </Tile>
      </div>
      <Card title="Ledgers">
        <div class="ledgers">
          <Table
            rows={ledgers}
            empty=""
            columns={[
              [
                "Ledger",
                (ledger) => (
                  <>
                    <strong>
                      <LedgerLink ledger={ledger} />
                    </strong>{" "}
                    <span class="muted minor">{ledger.record?.terms.application}</span>
                  </>
                ),
              ],
              ["State", (ledger) => <Badge state={ledger.state} />],
              [
                "Height",
                (ledger) => ledger.status && <BlockLink ledger={ledger.id} height={ledger.status.height} />,
                "number",
              ],
              [
                "Transactions a second",
                (ledger) =>
                  ledger.status && (
                    <span class="beside rate">
                      <RateChart beats={beatsOf(ledger).value ?? []} />
                      {exact(Math.round(paceOfRunning(ledger)?.rate ?? 0))}
                      <span class="muted unit">tx/s</span>
                    </span>
                  ),
              ],
              [
                "Block time",
                (ledger) => {
                  const pace = paceOfRunning(ledger);
                  return (
                    ledger.status && (
                      <span class="beside">
                        <CadenceChart
                          beats={beatsOf(ledger).value ?? []}
                          intervalMs={Number(ledger.status.settings?.blockIntervalMs)}
                        />
                        {pace ? `${(pace.blockMs / 1000).toFixed(2)} s` : "–"}
                      </span>
                    )
                  );
                },
                "minor",
              ],
              [
                "Behind the provider",
                (ledger) =>
                  ledger.record?.state === "launching" ? (
                    <span class="muted">
                      {percent(ledger.record.approved_power, ledger.record.set_power, 0)} have approved
                    </span>
                  ) : heirOf(ledger).id !== ledger.id ? (
                    <span class="muted">
                      its funds are on <LedgerLink ledger={heirOf(ledger)} />
                    </span>
                  ) : (
                    <Behind ledger={ledger} />
                  ),
              ],
              ["Lease left", (ledger) => <Lease ledger={ledger} />],
            ]}
          />
        </div>
      </Card>
      <div class="pair">
        <Card title="Horizon" note={<a href={link("withdrawals")}>Withdrawals</a>}>
          <Loaded reading={overview}>{(value) => <HorizonChart overview={value} />}</Loaded>
        </Card>
        <div class="stack">
          <Card title="Attendance" note={`last ${attendanceWindow} blocks`}>
            <Loaded reading={validators}>
              {(value) => <HeatMap validators={value} attendanceOf={attendanceOf} />}
            </Loaded>
          </Card>
          <Card title="Stake" note={<a href={link("validators")}>Validators</a>}>
            <Loaded reading={validators}>{(value) => <StakeChart validators={value} />}</Loaded>
          </Card>
        </div>
      </div>
    </>
  );
}
