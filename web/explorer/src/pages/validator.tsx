import type { GetValidatorsResponse } from "@harbor/client/api";
import { Marks } from "../charts/small.js";
import { type Ledger, type Node, useNetwork } from "../data/network.js";
import { slowPeriodMs, useReading, useReadings } from "../data/poll.js";
import { query } from "../data/queries.js";
import { attendanceWindow, useAttendance, useCommissions } from "../data/validators.js";
import { counted, exact, percent, sum } from "../format.js";
import { Badge, Card, Facts, Heading, Loaded, Table } from "../parts/layout.js";
import { AccountLink, LedgerLink, UserText } from "../parts/links.js";
import { usePages } from "../parts/pages.js";
import { PenaltyCard } from "../parts/penalty.js";

const mostDelegators = 25;

/** One validator: its record, its power and attendance on every ledger, its penalties and who backs it. */
export function ValidatorPage({ name }: { name: string }) {
  const { provider, outages } = useNetwork();
  const commissionOf = useCommissions();
  const reading = useReading(
    name,
    (call) => query(provider.service, "validator", { validator: name }, call),
    slowPeriodMs,
  );
  return (
    <>
      <Heading above="Validator" title={name}>
        {reading.value && <Badge state={reading.value.status} />}
        {outages.down.has(name) && <Badge state="down" />}
      </Heading>
      <Loaded reading={reading}>
        {(v) => (
          <>
            <Card title="Record">
              <Facts
                of={{
                  Stake: `${exact(v.stake)} from ${counted(v.holders, "account")}`,
                  Commission: commissionOf(name),
                  Operator: <AccountLink address={v.operator} on={0} whole />,
                  "Signing key": <code>{v.key}</code>,
                  "Peer address": <UserText text={v.address} />,
                  API: v.api && <UserText text={v.api} />,
                }}
              />
            </Card>
            <OnEveryLedger name={name} />
            {v.penalties.toReversed().map((penalty) => (
              <PenaltyCard key={penalty.number} penalty={penalty} />
            ))}
            <Delegators name={name} />
          </>
        )}
      </Loaded>
    </>
  );
}

function OnEveryLedger({ name }: { name: string }) {
  const { live, outages } = useNetwork();
  const attendanceOf = useAttendance();
  const setOf = useReadings<Node, GetValidatorsResponse>(
    live,
    ({ service }, call) => service.getValidators({}, call),
    slowPeriodMs,
  );
  const powerOn = (ledger: Ledger) => {
    const { value, problem } = setOf(ledger);
    if (problem || !value) return <span class="bad">{problem}</span>;
    const power = Number(value.validators.find((member) => member.name === name)?.power ?? 0);
    if (power === 0) return <span class="muted">not in the set</span>;
    return (
      <>
        {exact(power)}{" "}
        <span class="muted minor">
          {percent(
            power,
            sum(value.validators, (member) => Number(member.power)),
          )}
        </span>
      </>
    );
  };
  const attendanceOn = (ledger: Ledger) => attendanceOf(ledger).value?.get(name);
  return (
    <Card title="On every ledger">
      <Table
        rows={live}
        empty=""
        columns={[
          [
            "Ledger",
            (ledger) => (
              <>
                <LedgerLink ledger={ledger} /> {outages.down.get(name)?.includes(ledger) && <Badge state="down" />}
              </>
            ),
          ],
          ["Power", powerOn, "number"],
          [
            "Attended",
            (ledger) => attendanceOn(ledger) && `${attendanceOn(ledger)?.attended} of ${attendanceOn(ledger)?.due}`,
            "number",
          ],
          [
            `The last ${attendanceWindow} blocks, oldest first`,
            (ledger) => <Marks marks={attendanceOn(ledger)?.marks ?? ""} />,
            "minor",
          ],
        ]}
      />
    </Card>
  );
}

function Delegators({ name }: { name: string }) {
  const { provider } = useNetwork();
  const [reading, buttons] = usePages({
    name: "delegators",
    read: (from, call) => query(provider.service, "delegators", { validator: name, from }, call),
    next: ({ delegators, next }) => delegators[mostDelegators]?.account ?? next?.from,
    periodMs: slowPeriodMs,
  });
  return (
    <Card title="Delegators" note="in order of address">
      <Loaded reading={reading}>
        {({ delegators }) => (
          <Table
            rows={delegators.slice(0, mostDelegators)}
            empty="It has none."
            columns={[
              ["Account", ({ account }) => <AccountLink address={account} on={0} />],
              ["Bonded", ({ amount }) => exact(amount), "number"],
              ["Unbonding", ({ unbonding }) => exact(unbonding), "number"],
            ]}
          />
        )}
      </Loaded>
      {buttons}
    </Card>
  );
}
