import { useEnd } from "../data/ending.js";
import { type Ledger, useNetwork } from "../data/network.js";
import { link } from "../route.js";
import { Notice } from "./layout.js";
import { BlockLink, LedgerLink } from "./links.js";

/** Says that a ledger is retired, and who took it over. `place` is a page that its newest successor has too. */
export function Retirement({ ledger, place = [] }: { ledger: Ledger; place?: (string | number)[] }) {
  const heir = useNetwork().heirOf(ledger);
  if (ledger.state !== "retired") return null;
  return (
    <Notice tone="warn">
      <LedgerLink ledger={ledger} /> is retired.{" "}
      {heir.id === ledger.id ? (
        "No ledger has taken it over, so what is held on it is frozen."
      ) : (
        <>
          What was held on it is now on its successor, <a href={link("ledger", heir.id, ...place)}>{heir.label}</a>.
        </>
      )}
    </Notice>
  );
}

const deciders = { closings: "its validators' closings", vote: "a vote", takeover: "its takeover" };

/** Says where a retired ledger ended, and how that was decided. */
export function LastBlock({ ledger }: { ledger: Ledger }) {
  const end = useEnd(ledger);
  if (typeof end !== "object") return <>{end ? "not decided yet" : "the provider has not answered"}</>;
  return (
    <span title={end.hash}>
      {end.height > 0 ? <BlockLink ledger={ledger.id} height={end.height} /> : "none"}, decided by {deciders[end.by]}
    </span>
  );
}
