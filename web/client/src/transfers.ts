// Transfers between ledgers, as events describe them and as nodes say they stand. docs/transfers.md is the guide.

/** A transfer. Ledgers and assets are ids; an asset's is that of the ledger that first issued it. */
export interface Transfer {
  origin: number;
  number: number;
  destination: number;
  asset: number;
  from: string;
  to: string;
  amount: number;
  memo?: string;
  /** In the event of a return, in place of the memo. */
  refusal?: string;
}

/** Returns the transfer that an `asset:sent`, `asset:arrived` or `asset:returned` event describes. */
export function transferOf(event: {
  kind: string;
  from?: string;
  to?: string;
  amount?: number | bigint;
  subject?: string;
}): Transfer | undefined {
  const fields = /^(\d+):(\d+):(\d+):(\d+):(.*)$/s.exec(event.subject ?? "");
  if (!fields || !/^asset:(sent|arrived|returned)$/.test(event.kind)) return undefined;
  const [origin = 0, number = 0, destination = 0, asset = 0] = fields.slice(1, 5).map(Number);
  const note = fields[5] && { [event.kind === "asset:returned" ? "refusal" : "memo"]: fields[5] };
  const { from = "", to = "", amount = 0 } = event;
  return { origin, number, destination, asset, from, to, amount: Number(amount), ...note };
}

/** Where a transfer stands. `unknown` means that one answer lagged behind another, or that the transfer is very old. */
export interface TransferStatus {
  status: "in_flight" | "delivered" | "returned" | "unknown";
  /** The id of the ledger that must take it next. */
  waiting_for?: number;
  refusal?: string;
}

/** Runs a query on the ledger with an id. */
export type AskLedger = <T>(ledger: number, name: string, request: object) => Promise<T>;

interface Counts {
  confirmed: number;
  received: number;
}

type Trace = Counts & { newest: number; forgotten: number; refusal?: string };
type Line = { ledger_id: number; state: string };

/** Works out where a transfer stands, as Sightings.Locate does in Go. It asks in the order in which a return travels. */
export async function locateTransfer(transfer: Transfer, ask: AskLedger): Promise<TransferStatus> {
  const { origin, number, destination } = transfer;
  const traceOn = async (id: number) => {
    const { ledger_id, state } = await ask<Line>(0, "line", { ledger_id: id });
    if (state === "launching") throw new Error(`ledger ${id} has not launched`);
    return ask<Trace>(ledger_id, "harbor-transfer", { origin, number });
  };
  const there = await traceOn(destination).catch(() => undefined);
  const hub = await ask<{ origin: Counts; destination: Counts; taken: number; refusal?: string }>(0, "passage", {
    origin,
    number,
    destination,
  });
  const home = await traceOn(origin);
  if (home.refusal) return { status: "returned", refusal: home.refusal };
  if (hub.origin.received < number) return { status: "in_flight", waiting_for: 0 };
  if (hub.refusal) return { status: "in_flight", waiting_for: origin, refusal: hub.refusal };
  const lags = home.received < hub.origin.confirmed || hub.destination.received < (there?.confirmed ?? 0);
  if (lags || number <= home.forgotten || (!there && hub.taken >= number)) return { status: "unknown" };
  if (there?.refusal) return { status: "in_flight", waiting_for: 0, refusal: there.refusal };
  return there && there.newest >= number ? { status: "delivered" } : { status: "in_flight", waiting_for: destination };
}
