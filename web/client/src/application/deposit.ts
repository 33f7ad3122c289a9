import type { Event } from "../chain/result.js";
import { transferAt } from "./transfers.js";

/** The account in which a ledger counts what is held on other ledgers. Arrivals come from it. */
const abroad = "hb1gr5jg9gx3tnmlvfvyu9ndcr4c42jl5nxgcgc08";

/** All that an account's holder must know of funds that came in. Each rise of a balance has one, except a ledger's fees. */
export interface Deposit {
  /** Where `to` now holds the funds. */
  ledger_id: number;
  asset_id: number;
  amount: number;
  to: string;
  /** Who sent them, and from where. A line of successors goes by its first ledger's id here. A refund goes there. */
  from: string;
  from_ledger_id: number;
  memo: string;
  /** Whether these are the account's own funds, back from a transfer that was refused. */
  returned: boolean;
  refusal?: string;
  /** The number of a transfer between ledgers. */
  transfer?: number;
}

/** Returns the deposit that one of a result's events makes, if any. */
export function depositAt(
  events: readonly Event[],
  index: number,
  { ledger_id, currency, memo }: { ledger_id: number; currency: number; memo: string },
): Deposit | undefined {
  const { kind, from = "", to = "", amount, subject } = events[index] ?? {};
  if ((kind !== "transfer" && kind !== "asset:moved") || !amount || to === from || to === abroad) return undefined;
  const funds = { ledger_id, asset_id: kind === "transfer" ? currency : Number(subject), amount, to };
  const transfer = from === abroad ? transferAt(events, index + 1) : undefined;
  if (!transfer) return { ...funds, from, from_ledger_id: currency, memo, returned: false };
  return {
    ...funds,
    from: transfer.from,
    from_ledger_id: transfer.origin,
    memo: transfer.memo ?? "",
    returned: events[index + 1]?.kind === "asset:returned",
    ...(transfer.refusal && { refusal: transfer.refusal }),
    transfer: transfer.number,
  };
}
