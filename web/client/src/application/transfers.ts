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
  /** Why it came back. */
  refusal?: string;
}

/** An event, from a receipt or from the API. */
interface AnyEvent {
  kind: string;
  from?: string;
  to?: string;
  amount?: number | bigint;
  subject?: string;
}

/** Returns the transfer that an `asset:sent`, `asset:arrived` or `asset:returned` event describes. */
export function transferOf(event: AnyEvent): Transfer | undefined {
  const fields = /^(\d+):(\d+):(\d+):(\d+):(.*)$/s.exec(event.subject ?? "");
  if (!fields || !/^asset:(sent|arrived|returned)$/.test(event.kind)) return undefined;
  const [origin = 0, number = 0, destination = 0, asset = 0] = fields.slice(1, 5).map(Number);
  const note = fields[5] && { [event.kind === "asset:returned" ? "refusal" : "memo"]: fields[5] };
  const { from = "", to = "", amount = 0 } = event;
  return { origin, number, destination, asset, from, to, amount: Number(amount), ...note };
}

/** Is transferOf for one of a result's events. It also finds the memo of a transfer that came back. */
export function transferAt(events: readonly AnyEvent[], index: number): Transfer | undefined {
  const [event, next] = events.slice(index, index + 2);
  const transfer = event && transferOf(event);
  return transfer?.refusal && next?.kind === "asset:memo" ? { ...transfer, memo: next.subject } : transfer;
}

/**
 * Where a transfer stands. `never_left` means that its ledger was retired, and ended or was taken over before it.
 * `unknown` means that an answer was missing or lagged behind another, or that the transfer is very old.
 */
export interface TransferStatus {
  status: "in_flight" | "delivered" | "returned" | "never_left" | "unknown";
  /** The id of the ledger that must take it next. */
  waiting_for?: number;
  refusal?: string;
}

/** Runs a query on the ledger with an id, at a block that is not before `minHeight`. */
export type AskLedger = <T>(ledger: number, name: string, request: object, minHeight?: number) => Promise<T>;

interface Counts {
  sent: number;
  confirmed: number;
  received: number;
}

type Trace = Counts & { newest: number; forgotten: number; refusal?: string; withheld_ms?: number };
type Passage = { origin: Counts; destination: Counts; taken_from_ms?: number; refusal?: string; queued?: boolean };
type Line = {
  ledger_id: number;
  state: string;
  predecessor_id?: number;
  succession?: { sent: number; received: number };
};

const lineOf = (id: number, ask: AskLedger) => ask<Line>(0, "line", { ledger_id: id });

/**
 * Works out where a transfer stands, as package transfer does in Go. `sentOn` is the id of the ledger that sent it,
 * which only matters once that ledger's line has had a takeover.
 */
export async function locateTransfer(transfer: Transfer, ask: AskLedger, sentOn?: number): Promise<TransferStatus> {
  const heir = (await lineOf(transfer.origin, ask)).ledger_id;
  // A successor that starts from before a transfer gives its number to another. Ids fall along the way.
  for (let id = heir; id > (sentOn ?? transfer.origin); ) {
    const { succession, predecessor_id = 0 } = await lineOf(id, ask);
    if ((succession?.sent ?? 0) < transfer.number) {
      if (sentOn !== undefined) return { status: "never_left" };
      throw new RangeError(`ledger ${id} took over ledger ${predecessor_id}, and either may have sent it; give sentOn`);
    }
    id = Math.min(predecessor_id, id - 1);
  }
  const found = await sight(transfer, heir, ask);
  return (await lineOf(transfer.origin, ask)).ledger_id === heir ? found : { status: "unknown" };
}

/** Asks in the order in which a return travels, so that none slips between two answers. */
async function sight({ origin, number, destination }: Transfer, heir: number, ask: AskLedger): Promise<TransferStatus> {
  const traceOn = (id: number, minHeight?: number) => ask<Trace>(id, "harbor-transfer", { origin, number }, minHeight);
  const endOf = async (id: number) => (await ask<{ end?: { height: number } }>(0, "lineage", { id })).end;
  const to = await lineOf(destination, ask).catch(() => undefined);
  const there = to && to.state !== "launching" ? await traceOn(to.ledger_id).catch(() => undefined) : undefined;
  // A vote on a ledger's end may give up any block that the provider has not read. Once there is an end, it decides.
  const onceKept = async (
    id: number,
    link: Counts,
    isShown: (trace: Trace) => boolean,
    final: TransferStatus,
  ): Promise<TransferStatus> => {
    if (id === 0) return final;
    const end = await endOf(id);
    const last = end && (await traceOn(id, end.height).catch(() => undefined));
    if (end) return last && isShown(last) ? final : { status: "unknown" };
    // It may have been final on the predecessor, which a new successor does not show.
    if (link.confirmed < ((await lineOf(id, ask)).succession?.received ?? 0)) return { status: "unknown" };
    return { ...final, status: "in_flight", waiting_for: 0 };
  };
  const hub = await ask<Passage>(0, "passage", { origin, number, destination });
  let home: Trace | undefined = await traceOn(heir);
  const end = home.sent < number && (await endOf(heir));
  if (end) {
    // A node that lags lacks the transfer too, so only the last block can tell.
    home = await traceOn(heir, end.height).catch(() => undefined);
    if (!home) return { status: "unknown" };
    if (home.sent < number) return { status: "never_left" };
  }
  if (home.refusal) {
    const returned = { status: "returned", refusal: home.refusal } as const;
    if (hub.refusal) return onceKept(heir, hub.origin, (last) => Boolean(last.refusal), returned);
    return heir !== 0 && hub.origin.sent < home.received ? { status: "unknown" } : returned;
  }
  const isNumberUsed = (home.withheld_ms ?? 0) > (hub.taken_from_ms ?? 0);
  if (hub.origin.received < number || isNumberUsed) return { status: "in_flight", waiting_for: 0 };
  if (hub.refusal) return { status: "in_flight", waiting_for: heir, refusal: hub.refusal };
  // The provider hears of a delivery only later, so it cannot speak for a destination that is silent.
  const homeLags = home.sent < number || home.received < hub.origin.confirmed;
  const lags = homeLags || hub.destination.received < (there?.confirmed ?? 0);
  if (lags || !to || !there) return { status: "unknown" };
  if (there?.refusal) return { status: "in_flight", waiting_for: 0, refusal: there.refusal };
  const hasArrived = (there?.newest ?? 0) >= number;
  if (number <= home.forgotten && (hasArrived || !hub.queued)) return { status: "unknown" };
  if (!hasArrived) return { status: "in_flight", waiting_for: destination };
  if (!hub.queued) return { status: "delivered" };
  const isDelivered = (last: Trace) => last.newest >= number && !last.refusal;
  return onceKept(to.ledger_id, hub.destination, isDelivered, { status: "delivered" });
}
