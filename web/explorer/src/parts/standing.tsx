// How a consumer stands towards the provider.

import { Meter } from "../charts/small.js";
import { type Ledger, useNetwork } from "../data/network.js";
import { counted, span } from "../format.js";

/** The updates that a consumer has yet to apply, and how old the provider block is whose stake signs for it. */
export function Behind({ ledger: { id, status } }: { ledger: Ledger }) {
  const provider = useNetwork().provider.status;
  if (id === 0 || !status || !provider) return null;
  // The two nodes are read at different moments, so the consumer can seem ahead.
  const updates = Math.max(Number(provider.updates - status.updates), 0);
  // A node that is catching up cannot read its count, and says 0.
  const isCounted = status.updates > 0n || status.node?.caughtUp;
  const blocks = Math.max(Number(provider.height - status.providerHeight), 0);
  return (
    <span>
      {counted(blocks, "block")}
      <span class="unit"> behind</span>
      {isCounted && (
        <span class={updates > 0 && status.state !== "running" ? "bad" : "muted"}>
          {" "}
          · {updates > 0 ? counted(updates, "update") : "in step"}
        </span>
      )}
    </span>
  );
}

/** How long a consumer may still take transactions without news of the provider. */
export function Lease({ ledger: { id, status } }: { ledger: Ledger }) {
  if (id === 0 || !status) return null;
  const leftMs = Number(status.leaseEndMs) - Date.now();
  const share = leftMs / Number(status.settings?.trustPeriodMs);
  return (
    <span class="beside">
      <span class="muted unit">lease</span>
      <Meter share={share} tone={share <= 0 ? "bad" : share < 0.4 ? "warn" : "good"} />
      {leftMs > 0 ? span(leftMs) : <span class="bad">ran out</span>}
    </span>
  );
}
