// Which validators are down, from what each ledger's node says in its status.

import { useRef } from "preact/hooks";
import type { Ledger } from "./network.js";

/** A ledger that resumes counts absences from nothing, so a validator is back only once this many blocks agree. */
const settlingBlocks = 3n;

/** How long a return is announced. */
const newsMs = 120_000;

/** The validators that are down, and those that this page has seen come back. */
export interface Outages {
  /** The ledgers that each is down on, by its name. */
  down: Map<string, Ledger[]>;
  /** When each was last down, by its name. It has come back, unless it has lost its seat. */
  back: Map<string, number>;
}

/** Follows the live ledgers' statuses. While a node is unreachable, its ledger counts as neither down nor back. */
export function useOutages(live: Ledger[]): Outages {
  // By validator and ledger, the height at which it was last called absent.
  const lastAbsent = useRef(new Map<string, Map<Ledger["id"], bigint>>()).current;
  const back = useRef(new Map<string, number>()).current;
  for (const { id, status } of live) {
    // A node that has just started has no links yet, and one that is replaying reads old blocks.
    if (!status?.node || !(status.node.caughtUp || status.state === "stalled")) continue;
    for (const name of status.node.absent)
      lastAbsent.set(name, (lastAbsent.get(name) ?? new Map()).set(id, status.height));
  }

  const down = new Map<string, Ledger[]>();
  for (const [name, heights] of lastAbsent) {
    const affected = live.filter(({ id }) => heights.has(id));
    const stillAffected = affected.filter(({ id, status }) => {
      const isSettling = status?.state === "running" && status.height < (heights.get(id) ?? 0n) + settlingBlocks;
      return !status || isSettling || status.node?.absent.includes(name);
    });
    for (const ledger of affected) if (!stillAffected.includes(ledger)) heights.delete(ledger.id);
    const shown = stillAffected.filter(({ status }) => status);
    if (shown.length > 0) down.set(name, shown);
    back.delete(name);
    if (stillAffected.length > 0) continue;
    lastAbsent.delete(name);
    // A ledger that has retired says nothing of a return.
    if (affected.length > 0) back.set(name, Date.now());
  }
  for (const [name, at] of back) if (Date.now() - at > newsMs) back.delete(name);
  return { down, back };
}
