import type { PlacedEvent } from "@harbor/client/api";
import { useState } from "preact/hooks";
import { type Place, readActivity } from "../data/activity.js";
import { type Ledger, type Node, useNetwork } from "../data/network.js";
import { slowPeriodMs, useReading, useReadings } from "../data/poll.js";
import { query, queryAll } from "../data/queries.js";
import { exact, sum } from "../format.js";
import { eventColumns } from "../parts/events.js";
import { Card, Facts, Heading, Loaded, Table, usePages } from "../parts/layout.js";
import { BlockLink, LedgerLink, Moment, TransactionLink, UserText, ValidatorLink } from "../parts/links.js";
import { LedgerById } from "../parts/transfers.js";
import { Withdrawals } from "../parts/withdrawals.js";

type Holding = { ledger: Ledger; account: string };

/** One account: what it holds on every ledger, its stake, and what it did on a chosen ledger. */
export function AccountPage({ account }: { account: string }) {
  const { live, provider } = useNetwork();
  const [chosen, choose] = useState(provider.key);
  const ledger = live.find(({ key }) => key === chosen) ?? provider;
  const balanceOf = useReadings<Node, number>(
    live,
    ({ service }, call) => query(service, "balance", { account }, call),
    slowPeriodMs,
  );
  const assetsOf = useReadings<Node, { holdings: { asset: number; amount: number }[] }>(
    live,
    ({ service }, call) => query(service, "harbor-assets", { account }, call),
    slowPeriodMs,
  );
  const foreign = live.flatMap((on) => assetsOf(on).value?.holdings.map((held) => ({ on, ...held })) ?? []);
  const stake = useReading(
    account,
    async (call) => {
      const pages = await queryAll(provider.service, "stake", { account }, call);
      return {
        delegations: pages.flatMap((page) => page.delegations),
        withdrawals: pages.flatMap((page) => page.withdrawals),
      };
    },
    slowPeriodMs,
  );
  const application = ledger.record?.terms.application;
  return (
    <>
      <Heading title="Account">
        <code>{account}</code>
      </Heading>
      <div class="pair">
        <Card title="Balances">
          <Table
            rows={live}
            empty=""
            columns={[
              ["Ledger", (row) => <LedgerLink ledger={row} />],
              [
                "Balance",
                (row) => {
                  const { value, problem } = balanceOf(row);
                  return problem ? <span class="prose bad">{problem}</span> : value !== undefined && exact(value);
                },
                "number",
              ],
            ]}
          />
        </Card>
        <Card
          title="Stake"
          note={stake.value && `${exact(sum(stake.value.delegations, ({ amount }) => amount))} bonded`}
        >
          <Loaded reading={stake}>
            {({ delegations }) => (
              <Table
                rows={delegations}
                empty="It has delegated nothing."
                columns={[
                  ["Validator", (d) => <ValidatorLink name={d.validator} />],
                  ["Amount", (d) => exact(d.amount), "number"],
                ]}
              />
            )}
          </Loaded>
        </Card>
      </div>
      <Rewards account={account} />
      {foreign.length > 0 && (
        <Card title="Other ledgers' currencies">
          <Table
            rows={foreign}
            empty=""
            columns={[
              ["Held on", ({ on }) => <LedgerLink ledger={on} />],
              ["Issued by", ({ asset }) => <LedgerById id={asset} />],
              ["Balance", ({ amount }) => exact(amount), "number"],
            ]}
          />
        </Card>
      )}
      {!!stake.value?.withdrawals.length && (
        <Card title="Withdrawals">
          <Withdrawals withdrawals={stake.value.withdrawals} />
        </Card>
      )}
      <div class="buttons tabs">
        {live.map(({ key, name }) => (
          <button key={key} type="button" aria-pressed={key === ledger.key} onClick={() => choose(key)}>
            {name}
          </button>
        ))}
      </div>
      <div key={ledger.key} class="stack">
        {application === "lending" && <Loan ledger={ledger} account={account} />}
        {application === "items" && <Items ledger={ledger} account={account} />}
        <Activity ledger={ledger} account={account} />
      </div>
    </>
  );
}

function Rewards({ account }: { account: string }) {
  const { service } = useNetwork().provider;
  const { value: rewards } = useReading(
    account,
    async (call) => {
      const byAsset = new Map<number, { asset: string; amount: number }>();
      for (const reward of (await queryAll(service, "rewards", { account }, call)).flatMap((page) => page.rewards)) {
        byAsset.set(reward.asset_id, {
          ...reward,
          amount: reward.amount + (byAsset.get(reward.asset_id)?.amount ?? 0),
        });
      }
      return [...byAsset.values()];
    },
    slowPeriodMs,
  );
  if (!rewards?.length) return null;
  return (
    <Card title="Rewards" note="earned and not yet claimed">
      <Table
        rows={rewards}
        empty=""
        columns={[
          ["Asset", ({ asset }) => asset],
          ["Amount", ({ amount }) => exact(amount), "number"],
        ]}
      />
    </Card>
  );
}

function Loan({ ledger, account }: Holding) {
  const reading = useReading(account, (call) => query(ledger.service, "loan", { account }, call), slowPeriodMs);
  return (
    <Card title="Loan">
      <Loaded reading={reading}>
        {(loan) => (
          <Facts
            of={{ Deposit: exact(loan.deposit), Debt: exact(loan.debt), "Most that it may owe": exact(loan.limit) }}
          />
        )}
      </Loaded>
    </Card>
  );
}

function Items({ ledger, account }: Holding) {
  const [from, buttons] = usePages(0);
  const reading = useReading(
    String(from),
    (call) => query(ledger.service, "items", { owner: account, from }, call),
    slowPeriodMs,
  );
  return (
    <Card title="Items">
      <Loaded reading={reading}>
        {({ items }) => (
          <Table
            rows={items}
            empty="It owns none."
            columns={[
              ["Item", ({ item }) => item],
              [
                "Attributes",
                ({ attributes }) => (
                  <UserText
                    text={Object.entries(attributes)
                      .map((pair) => pair.join(": "))
                      .join(", ")}
                  />
                ),
              ],
              ["For sale at", ({ price }) => price && exact(price), "number"],
            ]}
          />
        )}
      </Loaded>
      {buttons(reading.value?.next)}
    </Card>
  );
}

function Activity({ ledger, account }: Holding) {
  const [before, buttons] = usePages<Place | undefined>(undefined);
  const reading = useReading(JSON.stringify([before]), (call) => readActivity(ledger.service, account, before, call));
  const found = reading.value;
  return (
    <Card title={`Activity on ${ledger.name}`} note={found && `in blocks ${exact(found.from)} to ${exact(found.to)}`}>
      <Loaded reading={reading}>
        {({ events }) => (
          <Table
            rows={events}
            empty="These blocks do not mention it."
            columns={[
              ["Block", ({ cursor }) => <BlockLink ledger={ledger.handle} height={cursor?.height ?? 0} />],
              ["Time", ({ timeMs }) => <Moment at={timeMs} />, "minor"],
              ["Transaction", ({ id }) => id && <TransactionLink ledger={ledger} id={id} />, "minor"],
              ...eventColumns(ledger, ({ event }: PlacedEvent) => event),
            ]}
          />
        )}
      </Loaded>
      {buttons(found?.older, ["Newer", "Older"])}
    </Card>
  );
}
