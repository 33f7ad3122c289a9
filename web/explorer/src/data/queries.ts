// The answers of the built-in applications' queries, as far as the explorer reads them. The Go types define them.

import type { GetTransactionResponse, QueryRequest, Service } from "@harbor/client/api";
import type { Call } from "./poll.js";

/** Why stake that left in some block has not been paid. */
export interface Wait {
  reason: "unbonding_period" | "consumers" | "penalty" | "payout_queue";
  waiting_for: string[];
  earliest: string;
  /** Null if only a vote can end the wait. */
  latest: string | null;
}

/** The provider as a whole. */
export interface Overview {
  height: number;
  settings: Record<string, string | number>;
  updates: { length: number };
  horizon: number;
  held_by: Wait | null;
  staked: number;
  supply: number;
}

/** A ledger as the provider knows it. */
export interface LedgerRecord {
  id: number;
  name: string;
  slot: number;
  state: "launching" | "running" | "retiring" | "retired";
  terms: { application: string; version: number; fee: number };
  launch_height: number;
  approved_power: number;
  set_power: number;
  matured_through: number;
  deadline: { time: string } | null;
}

/** Anyone who has ever registered as a validator. */
export interface ValidatorRecord {
  name: string;
  stake: number;
  status: "active" | "standby" | "jailed" | "banned" | "left";
  operator: string;
  key: string;
  address: string;
  api: string;
  in_set: boolean;
}

/** One of the two votes that prove a double-sign. */
export interface Vote {
  kind: string;
  height: number;
  round: number;
  block: string;
  signature: string;
}

/** The one answer to one offence. */
export interface Penalty {
  number: number;
  validator: string;
  offence: string;
  ledger: string;
  ledger_id: number;
  height: number;
  provider_height: number;
  stake: number;
  fraction: string;
  amount: number;
  ban_height: number;
  slash_height: number;
  burned: number;
  settled: boolean;
  proven_heights: number;
  /** The part of `burned` that is from before version 3 of the rules, and so in no account's losses. */
  unlisted?: number;
  votes: Vote[];
}

/** All that an account undelegated from one validator in one block. */
export interface Withdrawal extends Wait {
  account?: string;
  validator: string;
  amount: number;
  height: number;
}

/** The part of its stakers' rewards that a validator keeps. */
export interface Commission {
  validator: string;
  commission: string;
  commission_rising_to?: string;
}

/** What one penalty took from one account. */
export interface Loss {
  amount: number;
  /** The most that the account held at a proven height, which is after this provider block. */
  stake?: number;
  provider_height: number;
  penalty: Penalty;
}

/** An amount of another ledger's currency. */
export interface Holding {
  asset: number;
  amount: number;
}

/** The terms of a currency that has an issuer. */
export interface Issue {
  issuer: string;
  cap: number;
  symbol: string;
  decimals: number;
}

/** A ledger's own currency. */
export interface CurrencyReport {
  asset: number;
  supply: number;
  abroad: number;
  issue?: Issue;
  paused: boolean;
  destinations: { ledger_id: number; allowed: boolean }[];
}

/** An item of a game. */
export interface Item {
  item: number;
  owner: string;
  minter: string;
  price?: number;
  attributes: Record<string, string> | null;
}

/** An answer that may be one page of several. `next` is the request for the following one. */
export interface Paged {
  next?: object;
}

/** Who can act for an account on one ledger. */
export interface KeysReport {
  threshold: number;
  keys?: string[];
  invited?: string;
  sessions: {
    key: string;
    until: string;
    operations?: string[];
    budgets?: { asset: number; amount: number }[];
    pays_fees?: boolean;
  }[];
  proposals: { number: number; until: string; approvals: string[] }[];
}

interface Answers {
  overview: Overview;
  ledgers: Paged & { ledgers: LedgerRecord[] };
  validators: Paged & { validators: ValidatorRecord[] };
  validator: ValidatorRecord & { holders: number; penalties: Penalty[] };
  delegators: { next?: { from: string }; delegators: { account: string; amount: number; unbonding: number }[] };
  stake: Paged & { delegations: { validator: string; amount: number }[]; withdrawals: Withdrawal[] };
  rewards: Paged & { rewards: { asset_id: number; amount: number }[] };
  commissions: Paged & { commissions: Commission[] };
  withdrawals: Paged & { withdrawals: Withdrawal[] };
  penalties: Paged & { penalties: Penalty[] };
  balance: number;
  "harbor-account": KeysReport;
  "harbor-assets": { holdings: Holding[] };
  "harbor-currency": CurrencyReport;
  "harbor-frozen": Paged & { frozen: string[]; paused: boolean };
  "harbor-credit": number;
  line: { currency: number };
  lineage: { end?: End; successor?: { handover_height?: number; no_blocks?: boolean } };
  losses: Paged & { losses: Loss[] };
  item: Item;
  passage: unknown;
  loan: { deposit: number; debt: number; limit: number };
  items: { items: Item[]; next?: number };
}

/** The provider's record of a retired ledger's last block. */
export interface End {
  height: number;
  hash?: string;
  by: "closings" | "vote" | "takeover";
}

/** Which states a query may be answered from. */
type State = Partial<Pick<QueryRequest, "minHeight" | "takesUndone">>;

/** Runs a query, and throws its explanation if it fails, with the code as the cause. It also gives the answer's block. */
export async function queryWithHeight<Name extends keyof Answers>(
  service: Service,
  name: Name,
  request: object,
  call: Call,
  state: State,
): Promise<{ answer: Answers[Name]; height: number }> {
  const response = await service.query({ name, requestJson: JSON.stringify(request), ...state }, call);
  if (response.failure) throw new Error(response.detail, { cause: response.failure });
  return { answer: JSON.parse(response.answerJson), height: Number(response.height) };
}

/** Is queryWithHeight for the answer alone. */
export async function query<Name extends keyof Answers>(
  service: Service,
  name: Name,
  request: object,
  call: Call,
  minHeight = 0,
): Promise<Answers[Name]> {
  return (await queryWithHeight(service, name, request, call, { minHeight: BigInt(minHeight) })).answer;
}

const maxPages = 16;

/** Runs a paged query to its end, which must come within 16 pages. */
export async function queryAll<Name extends "ledgers" | "validators" | "stake" | "rewards" | "losses" | "commissions">(
  service: Service,
  name: Name,
  first: object,
  call: Call,
): Promise<Answers[Name][]> {
  const pages: Answers[Name][] = [];
  for (let request: object | undefined = first; request; request = pages.at(-1)?.next) {
    if (pages.length === maxPages) throw new Error(`the list has over ${maxPages} pages; read it with harbor query`);
    pages.push(await query(service, name, request, call));
  }
  return pages;
}

const holdingsPerPage = 256;

/** Returns what an account holds of other ledgers' currencies, by pages. A full page is the only sign that more may follow. */
export async function holdingsPages(service: Service, account: string, call: Call, state: State = {}) {
  const pages: { from: number; height: number; holdings: Holding[] }[] = [];
  for (let from = 0; pages.length < maxPages; ) {
    const { answer, height } = await queryWithHeight(service, "harbor-assets", { account, from }, call, state);
    pages.push({ from, height, holdings: answer.holdings });
    const lastOfFull = answer.holdings[holdingsPerPage - 1];
    if (!lastOfFull) return pages;
    from = lastOfFull.asset + 1;
  }
  throw new Error(`the list has over ${maxPages} pages; read it with harbor query`);
}

/** Returns all that an account holds of other ledgers' currencies. */
export const queryHoldings = async (service: Service, account: string, call: Call) =>
  (await holdingsPages(service, account, call)).flatMap(({ holdings }) => holdings);

/** An item, or why there is none: it was burned, or never minted. */
export type ItemLookup = { found?: Item; absence?: string };

/** Looks an item up. That there is none is an answer, and not a failure. */
export async function findItem(service: Service, item: number, call: Call): Promise<ItemLookup> {
  try {
    return { found: await query(service, "item", { item }, call) };
  } catch (error) {
    if (error instanceof Error && error.cause === "no_such_item") return { absence: error.message };
    throw error;
  }
}

/** Whether a node has a transaction. Any ledger calls an old id that it never saw "expired". */
export const isKnown = (answer?: GetTransactionResponse) =>
  ["succeeded", "failed", "pending"].includes(answer?.status ?? "");
