// The network as this host sees it. The node that served the page says where the provider's is, and that names the rest.

import { connect, type GetStatusResponse, type Service, shiftPort } from "@harbor/client/api";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { type Call, livePeriodMs, type Reading, useReading, useReadings } from "./poll.js";
import { type LedgerRecord, type Overview, query, queryAll } from "./queries.js";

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
  /** What links call it: its name, or its id once a successor may have taken that. */
  handle: string;
  /** The provider's states, a node's halted or stalled, or else unreachable, "catching up" or connecting. */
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
}

/** Carries the network from the frame to the pages. */
export const NetworkContext = createContext<Network | undefined>(undefined);

/** Returns the network, inside the frame. */
export function useNetwork(): Network {
  const network = useContext(NetworkContext);
  if (!network) throw new Error("a page is shown outside the frame");
  return network;
}

const services = new Map<string | undefined, Service>();
const noPort = () => Promise.reject(new Error("this page's address has no port to count the other ledgers' from"));
const displaced = connect("", () => Promise.reject(new Error("a newer ledger has taken this retired one's ports")));

function nodeOf(home: GetStatusResponse, { id, name, slot }: Pick<LedgerRecord, "id" | "name" | "slot">): Node {
  const url = shiftPort(location.origin, slot - home.slot);
  const service = services.get(url) ?? (url ? connect(url) : connect("", noPort));
  services.set(url, service);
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
  if (value.state !== "running") return value.state;
  return value.node?.caughtUp ? (record?.state ?? value.state) : "catching up";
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
      return { overview, records: pages.flatMap((page) => page.ledgers) };
    },
    livePeriodMs,
  );

  const records = value?.records ?? [];
  const consumers = value
    ? records.slice(1)
    : home.ledgerId === 0
      ? []
      : [{ id: home.ledgerId, name: home.name, slot: home.slot }];
  // A retired ledger's node runs on until a newer ledger takes its ports. What answers there then is not this ledger.
  const isDisplaced = ({ id, slot }: Pick<LedgerRecord, "id" | "slot">) =>
    records.some((other) => other.slot === slot && other.id > id && other.state !== "launching");
  const nodes = consumers.map((consumer) => ({
    ...nodeOf(home, consumer),
    ...(isDisplaced(consumer) && { url: undefined, service: displaced }),
  }));
  const recordOf = (node: Node) => records.find(({ id }) => id === node.id);
  const isLive = (node: Node) => !["launching", "retired"].includes(recordOf(node)?.state ?? "");
  const statusOf = useReadings<Node, GetStatusResponse>(
    [providerNode, ...nodes].filter(isLive),
    (node, call) => readStatus(home, node, call),
    livePeriodMs,
  );

  const describe = (node: Node): Ledger => {
    const [record, reading] = [recordOf(node), isLive(node) ? statusOf(node) : {}];
    const handle = record?.state === "retired" ? node.key : node.name;
    return {
      ...node,
      handle,
      record,
      state: stateOf(record, reading),
      status: reading.problem ? undefined : reading.value,
      problem: reading.problem,
    };
  };
  const provider = describe(providerNode);
  const ledgers = [provider, ...nodes.map(describe)];
  return {
    home,
    provider,
    ledgers,
    live: ledgers.filter(isLive),
    overview: { value: problem ? undefined : value?.overview, problem },
  };
}
