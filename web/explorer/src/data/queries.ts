// The answers of the built-in applications' queries, as far as the explorer reads them. The Go types define them.

import type { Service } from "@harbor/client/api";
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

/** An answer that may be one page of several. `next` is the request for the following one. */
export interface Paged {
  next?: object;
}

interface Answers {
  overview: Overview;
  ledgers: Paged & { ledgers: LedgerRecord[] };
  validators: Paged & { validators: ValidatorRecord[] };
  validator: ValidatorRecord & { holders: number; penalties: Penalty[] };
  delegators: Paged & { delegators: { account: string; amount: number; unbonding: number }[] };
  stake: Paged & { delegations: { validator: string; amount: number }[]; withdrawals: Withdrawal[] };
  rewards: Paged & { rewards: { asset: string; asset_id: number; amount: number }[] };
  commissions: Paged & { commissions: Commission[] };
  withdrawals: Paged & { withdrawals: Withdrawal[] };
  penalties: Paged & { penalties: Penalty[] };
  balance: number;
  "harbor-assets": { holdings: { asset: number; amount: number }[] };
  passage: unknown;
  loan: { deposit: number; debt: number; limit: number };
  items: { items: { item: number; price?: number; attributes: Record<string, string> }[]; next?: number };
}

/** Runs a query, and throws its explanation if it fails. */
export async function query<Name extends keyof Answers>(
  service: Service,
  name: Name,
  request: object,
  call: Call,
): Promise<Answers[Name]> {
  const answer = await service.query({ name, requestJson: JSON.stringify(request) }, call);
  if (answer.failure) throw new Error(answer.detail);
  return JSON.parse(answer.answerJson);
}

const maxPages = 16;

/** Runs a paged query to its end, which must come within 16 pages. */
export async function queryAll<Name extends "ledgers" | "validators" | "stake" | "rewards" | "commissions">(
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
