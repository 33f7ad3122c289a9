import type { Ledger } from "../data/network.js";
import { type Call, slowPeriodMs, useReading } from "../data/poll.js";
import { query } from "../data/queries.js";
import { written } from "../format.js";
import { Card, Facts } from "./layout.js";
import { AccountLink, Currency } from "./links.js";

const frozenShown = 20;

async function readCurrency({ service }: Ledger, call: Call) {
  const report = await query(service, "harbor-currency", {}, call);
  return { report, bans: report.issue && (await query(service, "harbor-frozen", { asset: report.asset }, call)) };
}

/** A ledger's own currency, if it has an issuer. */
export function IssuedCurrency({ ledger }: { ledger: Ledger }) {
  const { report, bans } = useReading(ledger.key, (call) => readCurrency(ledger, call), slowPeriodMs).value ?? {};
  if (!report?.issue || !bans) return null;
  const { issue, destinations } = report;
  const allowed = destinations.filter((destination) => destination.allowed);
  return (
    <Card title="Issued currency">
      <Facts
        of={{
          Issuer: <AccountLink address={issue.issuer} on={ledger.id} />,
          Paused: report.paused && <span class="warn">The issuer has stopped every movement.</span>,
          Supply: written(report.supply, issue),
          Cap: written(issue.cap, issue),
          "On other ledgers": written(report.abroad, issue),
          "May go to": (
            <span class="beside prose">
              {allowed.length === 0 && "no other ledger"}
              {allowed.map(({ ledger_id }) => (
                <Currency key={ledger_id} asset={ledger_id} />
              ))}
            </span>
          ),
          Frozen: bans.frozen.length > 0 && (
            <span class="beside prose">
              {bans.frozen.slice(0, frozenShown).map((account) => (
                <AccountLink key={account} address={account} on={ledger.id} />
              ))}
              {bans.frozen.length > frozenShown && "and more, which harbor asset frozen lists"}
            </span>
          ),
        }}
      />
    </Card>
  );
}
