import { keylessAccounts } from "../data/keyless.js";
import { type Ledger, useNetwork } from "../data/network.js";
import { slowPeriodMs, useReading } from "../data/poll.js";
import { query, queryAll } from "../data/queries.js";
import { exact, sum } from "../format.js";
import { Balances, ForeignBalances } from "../parts/balances.js";
import { Keys } from "../parts/keys.js";
import { Card, Facts, Heading, Loaded, Table } from "../parts/layout.js";
import { Currency, ItemLink, UserText, ValidatorLink } from "../parts/links.js";
import { Losses } from "../parts/losses.js";
import { Money } from "../parts/money.js";
import { numberOf, usePages } from "../parts/pages.js";
import { AccountStatement } from "../parts/statement.js";
import { Retirement } from "../parts/succession.js";
import { Withdrawals } from "../parts/withdrawals.js";
import { choice, choose } from "../route.js";

type Holding = { ledger: Ledger; account: string };

/** One account: what it holds on every ledger, its stake, and what it did on a chosen ledger. */
export function AccountPage({ account }: { account: string }) {
  const { ledgers, provider } = useNetwork();
  const tabs = ledgers.filter(({ state, url }) => state !== "launching" && (state !== "retired" || url));
  const ledger = ledgers.find(({ key }) => key === choice("ledger")) ?? provider;
  const keyless = keylessAccounts.get(account);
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
  return (
    <>
      <Heading above={keyless && "Account"} title={keyless?.name ?? "Account"}>
        <code>{account}</code>
        {keyless && <p class="muted">No key controls this account. {keyless.purpose}</p>}
      </Heading>
      <div class="pair">
        <Balances account={account} />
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
      <Keys account={account} />
      <Losses account={account} />
      <Rewards account={account} />
      <ForeignBalances account={account} />
      {!!stake.value?.withdrawals.length && (
        <Card title="Withdrawals">
          <Withdrawals withdrawals={stake.value.withdrawals} />
        </Card>
      )}
      <div class="buttons tabs">
        {tabs.map(({ key, label }) => (
          <button
            key={key}
            type="button"
            aria-pressed={key === ledger.key}
            onClick={() => choose({ ledger: key, items: undefined, activity: undefined })}
          >
            {label}
          </button>
        ))}
      </div>
      <div key={ledger.key} class="stack">
        <Retirement ledger={ledger} />
        {ledger.application === "lending" && <Loan ledger={ledger} account={account} />}
        {ledger.application === "items" && <Items ledger={ledger} account={account} />}
        <AccountStatement ledger={ledger} account={account} />
      </div>
    </>
  );
}

function Rewards({ account }: { account: string }) {
  const { service } = useNetwork().provider;
  const reading = useReading(
    account,
    async (call) => {
      const pages = await queryAll(service, "rewards", { account }, call);
      const byAsset = new Map<number, number>();
      for (const { asset_id, amount } of pages.flatMap((page) => page.rewards))
        byAsset.set(asset_id, amount + (byAsset.get(asset_id) ?? 0));
      return [...byAsset];
    },
    slowPeriodMs,
  );
  if (!reading.value?.length && !reading.problem) return null;
  return (
    <Card title="Rewards" note="earned and not yet claimed">
      <Loaded reading={reading}>
        {(rewards) => (
          <Table
            rows={rewards}
            empty="None."
            columns={[
              ["Asset", ([asset]) => <Currency asset={asset} />],
              ["Amount", ([asset, amount]) => <Money asset={asset} amount={amount} />, "number"],
            ]}
          />
        )}
      </Loaded>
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
            of={{
              Deposit: <Money asset={ledger.currency} amount={loan.deposit} />,
              Debt: <Money asset={ledger.currency} amount={loan.debt} />,
              "Most that it may owe": <Money asset={ledger.currency} amount={loan.limit} />,
            }}
          />
        )}
      </Loaded>
    </Card>
  );
}

function Items({ ledger, account }: Holding) {
  const [reading, buttons] = usePages({
    name: "items",
    read: async (from, call) => query(ledger.service, "items", { owner: account, from: numberOf(from) }, call),
    next: (page) => page.next,
    periodMs: slowPeriodMs,
  });
  return (
    <Card title="Items">
      <Loaded reading={reading}>
        {({ items }) => (
          <Table
            rows={items}
            empty="It owns none."
            columns={[
              ["Item", ({ item }) => <ItemLink ledger={ledger} item={item} />],
              [
                "Attributes",
                ({ attributes }) => (
                  <UserText
                    text={Object.entries(attributes ?? {})
                      .map((pair) => pair.join(": "))
                      .join(", ")}
                  />
                ),
              ],
              ["For sale at", ({ price }) => price && <Money asset={ledger.currency} amount={price} />, "number"],
            ]}
          />
        )}
      </Loaded>
      {buttons}
    </Card>
  );
}
