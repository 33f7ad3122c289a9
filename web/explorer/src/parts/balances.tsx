// What an account holds, in every currency and on every ledger.

import { type Ledger, useNetwork } from "../data/network.js";
import { type Call, type Reading, slowPeriodMs, useReadings } from "../data/poll.js";
import { type Holding, query, queryHoldings } from "../data/queries.js";
import { Badge, Card, Notice, Table } from "./layout.js";
import { Currency, LedgerLink } from "./links.js";
import { Money } from "./money.js";

/** A retired ledger's funds stay on it until a successor has them, and then count there alone. */
export function useHolders(): Ledger[] {
  const { ledgers, heirOf } = useNetwork();
  return ledgers.filter((ledger) => ledger.state !== "launching" && heirOf(ledger).id === ledger.id);
}

function Place({ ledger }: { ledger: Ledger }) {
  return (
    <>
      <LedgerLink ledger={ledger} /> {ledger.state === "retired" && <Badge state="retired" />}
    </>
  );
}

/** Names each ledger that could not be read. */
export function Unread({ readingOf }: { readingOf: (ledger: Ledger) => Reading<unknown> }) {
  const unread = useHolders().filter((on) => readingOf(on).problem);
  return (
    <>
      {unread.map((on) => (
        <Notice key={on.key}>
          {readingOf(on).value ? "Out of date" : "Not available"} on <LedgerLink ledger={on} />: {readingOf(on).problem}
          .
        </Notice>
      ))}
    </>
  );
}

/** A holding, what its issuer has done to stop it, and any credit for fees beside it. */
type Funds = Holding & { ban?: "frozen" | "paused"; credit?: number };

async function withBan({ service }: Ledger, account: string, held: Funds, call: Call): Promise<Funds> {
  if (held.asset === 0) return held;
  const { frozen, paused } = await query(service, "harbor-frozen", { asset: held.asset, account }, call);
  return { ...held, ban: frozen[0] === account ? "frozen" : paused ? "paused" : undefined };
}

function Held({ funds: { asset, amount, ban, credit } }: { funds: Funds }) {
  return (
    <span class="prose">
      <Money asset={asset} amount={amount} /> {ban && <Badge state={ban} />}
      {!!credit && (
        <span class="muted">
          {" "}
          and <Money asset={asset} amount={credit} /> of fee credit
        </span>
      )}
    </span>
  );
}

/** The balance of each ledger's own currency, and what became of each retired ledger. */
export function Balances({ account }: { account: string }) {
  const { ledgers, heirOf } = useNetwork();
  const holders = useHolders();
  const balanceOf = useReadings<Ledger, Funds>(
    holders,
    async (ledger, call) => {
      const [amount, credit] = await Promise.all([
        query(ledger.service, "balance", { account }, call),
        query(ledger.service, "harbor-credit", { account }, call),
      ]);
      return withBan(ledger, account, { asset: ledger.currency, amount, credit }, call);
    },
    slowPeriodMs,
  );
  const balanceOn = (ledger: Ledger) => {
    const { value, problem } = balanceOf(ledger);
    return problem ? <span class="prose bad">{problem}</span> : value && <Held funds={value} />;
  };
  return (
    <Card title="Balances">
      <Table
        rows={holders}
        empty=""
        columns={[
          ["Ledger", (ledger) => <Place ledger={ledger} />],
          ["Balance", balanceOn, "number"],
        ]}
      />
      {holders.some(({ state }) => state === "retired") && (
        <p class="muted">What is held on a retired ledger is frozen until another ledger takes it over.</p>
      )}
      {ledgers
        .filter((ledger) => heirOf(ledger).id !== ledger.id)
        .map((ledger) => (
          <p key={ledger.key} class="muted">
            What was held on <LedgerLink ledger={ledger} /> is now on <LedgerLink ledger={heirOf(ledger)} />.
          </p>
        ))}
    </Card>
  );
}

/** What is held away from the ledger that issued it. */
export function ForeignBalances({ account }: { account: string }) {
  const holders = useHolders();
  const holdingsOf = useReadings<Ledger, Funds[]>(
    holders,
    async (on, call) =>
      Promise.all((await queryHoldings(on.service, account, call)).map((held) => withBan(on, account, held, call))),
    slowPeriodMs,
  );
  const foreign = holders.flatMap((on) => holdingsOf(on).value?.map((held) => ({ on, ...held })) ?? []);
  const unread = holders.filter((on) => holdingsOf(on).problem);
  if (foreign.length + unread.length === 0) return null;
  return (
    <Card title="Other ledgers' currencies">
      <Unread readingOf={holdingsOf} />
      <Table
        rows={foreign}
        empty="None in what could be read."
        columns={[
          ["Held on", ({ on }) => <Place ledger={on} />],
          ["Issued by", ({ asset }) => <Currency asset={asset} />],
          ["Balance", (funds) => <Held funds={funds} />, "number"],
        ]}
      />
    </Card>
  );
}
