import { type Operation, parseExact, stringifyExact } from "@harbor/client/api";
import type { Ledger } from "../data/network.js";
import type { Holding } from "../data/queries.js";
import { exact, worded } from "../format.js";
import { AccountLink, Currency, ItemLink, LedgerById, UserText } from "./links.js";
import { isBuiltIn, Money } from "./money.js";

/** An operation's arguments, with each address, item, ledger and currency as a link, and funds with their decimals. */
export function Arguments({ ledger, operation }: { ledger: Ledger; operation: Operation }) {
  const parsed = parseExact(operation.argumentsJson || "null");
  if (typeof parsed !== "object" || parsed === null) return <UserText text={operation.argumentsJson} />;
  // A builder's "amount" or "ledger_id" may count anything.
  const isKnown = operation.kind.startsWith("harbor-") || isBuiltIn(ledger);
  const asset = "asset" in parsed ? Number(parsed.asset) : ledger.currency;
  const destination = operation.kind === "harbor-send" && "ledger_id" in parsed ? Number(parsed.ledger_id) : ledger.id;
  const isLedger = (name: string) => isKnown && name === "ledger_id";
  const shown = (name: string, value: unknown) => {
    if (typeof value === "string")
      return name !== "memo" && /^hb1[a-z0-9]{38}$/.test(value) ? (
        <AccountLink address={value} on={destination} />
      ) : (
        <UserText text={value} />
      );
    if (typeof value === "bigint") return exact(value);
    if (operation.kind === "harbor-grant" && name === "budgets" && Array.isArray(value))
      return <Budgets budgets={value} />;
    if (typeof value !== "number") return <UserText text={stringifyExact(value)} />;
    if (!isKnown) return exact(value);
    if (isLedger(name)) return <LedgerById id={value} />;
    if (name === "item") return <ItemLink ledger={ledger} item={value} />;
    if (name === "asset") return <Currency asset={value} />;
    return name === "amount" || name === "price" ? <Money asset={asset} amount={value} /> : exact(value);
  };
  return (
    <span class="arguments">
      {Object.entries(parsed).map(([name, value]) => (
        <span key={name}>
          <span class="muted">{isLedger(name) ? "ledger" : worded(name)}</span> {shown(name, value)}
        </span>
      ))}
    </span>
  );
}

function Budgets({ budgets }: { budgets: Holding[] }) {
  return (
    <>
      {budgets.map(({ asset, amount }, index) => (
        <span key={asset}>
          {index > 0 && ", "}
          <Money asset={asset} amount={amount} /> <Currency asset={asset} />
        </span>
      ))}
    </>
  );
}
