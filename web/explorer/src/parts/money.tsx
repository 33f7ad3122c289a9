import { useNetwork } from "../data/network.js";
import { exact, written } from "../format.js";

/** An amount of a currency, in units and as its issuer writes it. */
export function Money({ asset, amount }: { asset: number; amount: number | bigint }) {
  const { value, problem } = useNetwork().issueOf(asset);
  if (problem) return <span title={`Its decimals are unknown: ${problem}`}>{exact(amount)} units</span>;
  return <>{value ? written(amount, value) : exact(amount)}</>;
}
