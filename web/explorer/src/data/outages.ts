// Which validators are down, from what each ledger's node says in its status.

import type { GetStatusResponse } from "@harbor/client/api";
import { useState } from "preact/hooks";
import type { Ledger } from "./network.js";

/**
 * A ledger that resumes counts absences from nothing, and a node that was cut off first fetches old blocks. So a
 * validator is back only this many blocks after the first status that does not call it absent.
 */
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

/** A node that has just started has no links yet, and one that is replaying reads old blocks. */
function isInformed(status?: GetStatusResponse): status is GetStatusResponse {
  return status?.node !== undefined && (status.node.caughtUp || status.state === "stalled");
}

/** Follows the live ledgers' statuses. While a node is unreachable, its ledger counts as neither down nor back. */
export function useOutages(live: Ledger[]): Outages {
  return useState(followOutages)[0](live);
}

/** Returns a function that takes the newest statuses, and remembers what the earlier ones said. */
export function followOutages(): (live: Ledger[]) => Outages {
  // By validator, the ledgers that it is down on, each with the status since which it has not been called absent.
  const absences = new Map<string, Map<Ledger["id"], GetStatusResponse | undefined>>();
  const back = new Map<string, number>();
  return (live) => {
    for (const { id, status } of live) {
      if (!isInformed(status)) continue;
      for (const since of absences.values()) if (since.has(id)) since.set(id, since.get(id) ?? status);
      for (const name of status.node?.absent ?? [])
        absences.set(name, (absences.get(name) ?? new Map()).set(id, undefined));
    }

    const down = new Map<string, Ledger[]>();
    for (const [name, since] of absences) {
      const affected = live.filter(({ id }) => since.has(id));
      const stillAffected = affected.filter(({ id, status }) => {
        const first = since.get(id);
        if (!first || !isInformed(status) || status === first) return true;
        return status.state === "running" && status.height < first.height + settlingBlocks;
      });
      for (const ledger of affected) if (!stillAffected.includes(ledger)) since.delete(ledger.id);
      const shown = stillAffected.filter(({ status }) => status);
      if (shown.length > 0) down.set(name, shown);
      back.delete(name);
      if (stillAffected.length > 0) continue;
      absences.delete(name);
      // A ledger that has retired says nothing of a return.
      if (affected.length > 0) back.set(name, Date.now());
    }
    for (const [name, at] of back) if (Date.now() - at > newsMs) back.delete(name);
    return { down, back };
  };
}
