import { type Ledger, useNetwork } from "../data/network.js";
import { exact, signOf, written } from "../format.js";

/** An amount of a currency, in units and as its issuer writes it. A change `isSigned`, so that a gain has a plus. */
export function Money({ asset, amount, isSigned }: { asset: number; amount: number | bigint; isSigned?: boolean }) {
  const { value, problem } = useNetwork().issueOf(asset);
  const [sign, size] = [isSigned || amount < 0 ? signOf(amount) : "", amount < 0 ? -amount : amount];
  if (problem) return <span title={`Its decimals are unknown: ${problem}`}>{sign + exact(size)} units</span>;
  return <>{value ? written(size, value, sign) : sign + exact(size)}</>;
}

/** Reports whether the explorer knows which of an application's numbers are funds. */
export const isBuiltIn = ({ application = "" }: Ledger) =>
  ["provider", "payments", "items", "lending"].includes(application);
