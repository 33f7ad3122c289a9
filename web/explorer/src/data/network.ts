// The network as this host sees it. The node that served the page says where the provider's is, and that names the rest.

import { addressedTo, connect, type GetStatusResponse, type Service, shiftPort } from "@harbor/client/api";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { type Outages, useOutages } from "./outages.js";
import { type Call, livePeriodMs, type Reading, useReading, useReadings } from "./poll.js";
import { type Issue, type LedgerRecord, type Overview, query, queryAll } from "./queries.js";

/** Where one ledger's node on this host is. */
export interface Node {
  /** The ledger's id as text. */
  key: string;
  id: number;
  name: string;
  url?: string;
  service: Service;
}

/** One ledger, from its own node and from the provider. Either may be silent. */
export interface Ledger extends Node {
  /** What people call it: its name, and its id too if that name now means another ledger. Links use the id alone. */
  label: string;
  application?: string;
  /** The id of the first ledger of its line, which names the currency of all its successors. */
  currency: number;
  /** The provider's states, a node's halted, stalled or ended, or else unreachable, "catching up" or connecting. */
  state: string;
  record?: LedgerRecord;
  /** Absent while the node cannot be reached, so that nothing old passes for live. */
  status?: GetStatusResponse;
  problem?: string;
}

/** All that every page may show. */
export interface Network {
  /** The last status of the node that served the page. */
  home: GetStatusResponse;
  provider: Ledger;
  ledgers: Ledger[];
  /** The ledgers that should have a node. */
  live: Ledger[];
  overview: Reading<Overview>;
  outages: Outages;
  /** Returns the newest launched successor of a ledger, or else the ledger. */
  heirOf: (ledger: Ledger) => Ledger;
  /** Returns a currency's terms, which are null if it has no issuer. */
  issueOf: (asset: number) => Reading<Issue | null>;
}

/** Carries the network from the frame to the pages. */
export const NetworkContext = createContext<Network | undefined>(undefined);

/** Returns the network, inside the frame. */
export function useNetwork(): Network {
  const network = useContext(NetworkContext);
  if (!network) throw new Error("a page is shown outside the frame");
  return network;
}

const services = new Map<string, Service>();
const noPort = () => Promise.reject(new Error("this page's address has no port to count the other ledgers' from"));

function nodeOf(home: GetStatusResponse, { id, name, slot }: Pick<LedgerRecord, "id" | "name" | "slot">): Node {
  const url = shiftPort(location.origin, slot - home.slot);
  const place = `${url} ${id}`;
  // A newer ledger may have taken a retired one's ports, and passes on the calls that name it.
  const service =
    services.get(place) ?? (url ? connect(url, id === 0 ? undefined : addressedTo(id)) : connect("", noPort));
  services.set(place, service);
  return { key: String(id), id, name, url, service };
}

/** Returns a node's status, if it is that of the right ledger. */
export async function readStatus(home: GetStatusResponse, node: Node, call: Call): Promise<GetStatusResponse> {
  const status = await node.service.getStatus({}, call);
  if (status.network !== home.network || status.ledgerId !== node.id) throw new Error("its port serves another ledger");
  return status;
}

function stateOf(record: LedgerRecord | undefined, { value, problem }: Reading<GetStatusResponse>): string {
  if (record?.state === "launching" || record?.state === "retired") return record.state;
  if (problem) return "unreachable";
  if (!value) return "connecting";
  // A node says so once its blocks have ended, which is a maturity period before the retirement.
  if (value.state === "retired") return record ? "retiring" : "ended";
  if (value.state !== "running") return value.state;
  return value.node?.caughtUp ? (record?.state ?? value.state) : "catching up";
}

/** The currency of each ledger that could be a successor. It never changes, so each is asked for once. */
const currencies = new Map<number, number>();

async function learnCurrencies(provider: Service, records: LedgerRecord[], call: Call): Promise<void> {
  const oldestRetired = records.find(({ state }) => state === "retired")?.id ?? Number.POSITIVE_INFINITY;
  for (const { id } of records) {
    if (id > oldestRetired && !currencies.has(id))
      currencies.set(id, (await query(provider, "line", { ledger_id: id }, call)).currency);
  }
}

/** Keeps reading the network. Each round costs each node one status, and the provider's two queries more. */
export function useLiveNetwork(home: GetStatusResponse): Network {
  const providerNode = nodeOf(home, { id: 0, name: "provider", slot: 0 });
  const { value, problem } = useReading(
    "provider",
    async (call) => {
      const [overview, pages] = await Promise.all([
        query(providerNode.service, "overview", {}, call),
        queryAll(providerNode.service, "ledgers", {}, call),
      ]);
      const records = pages.flatMap((page) => page.ledgers);
      await learnCurrencies(providerNode.service, records, call);
      return { overview, records };
    },
    livePeriodMs,
  );

  const records = value?.records ?? [];
  const consumers = value
    ? records.slice(1)
    : home.ledgerId === 0
      ? []
      : [{ id: home.ledgerId, name: home.name, slot: home.slot }];
  const nodes = consumers.map((consumer) => nodeOf(home, consumer));
  const recordOf = (node: Node) => records.find(({ id }) => id === node.id);
  const isLive = (node: Node) => !["launching", "retired"].includes(recordOf(node)?.state ?? "");
  const statusOf = useReadings<Node, GetStatusResponse>(
    [providerNode, ...nodes].filter(isLive),
    (node, call) => readStatus(home, node, call),
    livePeriodMs,
  );

  const describe = (node: Node): Ledger => {
    const [record, reading] = [recordOf(node), isLive(node) ? statusOf(node) : {}];
    const nameHolder = records.findLast(({ name, state }) => name === node.name && state !== "launching");
    return {
      ...node,
      label: nameHolder && nameHolder.id !== node.id ? `${node.name} (ledger ${node.id})` : node.name,
      application: node.id === 0 ? "provider" : (record ?? reading.value)?.terms?.application,
      currency: currencies.get(node.id) ?? node.id,
      record,
      state: stateOf(record, reading),
      status: reading.problem ? undefined : reading.value,
      problem: reading.problem,
    };
  };
  const provider = describe(providerNode);
  const ledgers = [provider, ...nodes.map(describe)];
  const live = ledgers.filter(isLive);
  const heirOf = (ledger: Ledger) =>
    ledgers.findLast(
      ({ id, currency, state }) => id > ledger.id && currency === ledger.currency && state !== "launching",
    ) ?? ledger;
  // Terms never change, so each currency's are read once.
  const homes = ledgers.filter((ledger) => ledger.id > 0 && ledger.state !== "launching" && heirOf(ledger) === ledger);
  const issueAt = useReadings<Node, Issue | null>(
    homes,
    async ({ service }, call) => (await query(service, "harbor-currency", {}, call)).issue ?? null,
  );
  return {
    home,
    provider,
    ledgers,
    live,
    outages: useOutages(live),
    heirOf,
    issueOf: (asset) => homes.filter(({ id, currency }) => currency === asset || id === asset).map(issueAt)[0] ?? {},
    overview: { value: problem ? undefined : value?.overview, problem },
  };
}
