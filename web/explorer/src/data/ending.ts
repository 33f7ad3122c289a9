import { type Ledger, useNetwork } from "./network.js";
import { livePeriodMs, useReading } from "./poll.js";
import { type End, query } from "./queries.js";

/** Returns a retired ledger's last block that counts, or "undecided". It is nothing until the provider has answered. */
export function useEnd(ledger: Ledger): End | "undecided" | undefined {
  const { provider, heirOf } = useNetwork();
  const isRetired = ledger.record?.state === "retired";
  const { value, problem } = useReading<End | "undecided" | undefined>(
    `${ledger.id} ${isRetired} ${heirOf(ledger).id}`,
    async (call, last) => {
      if (!isRetired || typeof last === "object") return last;
      const { end, successor } = await query(provider.service, "lineage", { id: ledger.id }, call);
      // Before version 5 of the rules, only a takeover said where a ledger ended.
      const height = successor?.no_blocks ? 0 : successor?.handover_height;
      return end ?? (height === undefined ? "undecided" : { height, by: "takeover" });
    },
    isRetired ? livePeriodMs : undefined,
  );
  return problem ? undefined : value;
}

/** Returns the last block that counts, or nothing while only the provider could tell. */
export function useLastHeight(ledger: Ledger): number | undefined {
  const [{ provider, overview }, end] = [useNetwork(), useEnd(ledger)];
  if (ledger.record?.state === "retired") return end === "undecided" ? Number.POSITIVE_INFINITY : end?.height;
  const hasNoEnd = overview.value || ledger.id === provider.id || ledger.state === "running";
  return hasNoEnd ? Number.POSITIVE_INFINITY : undefined;
}

/** Returns the status of a success in the block at some height. */
export function fateOf(height: number, lastHeight: number | undefined): string {
  if (lastHeight === undefined) return "unchecked";
  return height > lastHeight ? "undone" : "succeeded";
}
