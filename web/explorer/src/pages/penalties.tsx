import { useNetwork } from "../data/network.js";
import { slowPeriodMs } from "../data/poll.js";
import { query } from "../data/queries.js";
import { exact, sum } from "../format.js";
import { Heading, Loaded, Tile } from "../parts/layout.js";
import { cursorOf, requestOf, usePages } from "../parts/pages.js";
import { PenaltyCard } from "../parts/penalty.js";
import { choice } from "../route.js";

/** The network's penalties, newest first. */
export function PenaltiesPage() {
  const { provider } = useNetwork();
  const [reading, buttons] = usePages({
    name: "page",
    read: async (cursor, call) => query(provider.service, "penalties", requestOf(cursor), call),
    next: cursorOf,
    periodMs: slowPeriodMs,
    labels: ["Newer", "Older"],
  });
  return (
    <>
      <Heading title="Penalties">
        <p class="muted">Each offence gets one slash, on the stake that backed it, however often it is proven.</p>
      </Heading>
      <Loaded reading={reading}>
        {({ penalties, next }) => (
          <>
            <div class="tiles">
              <Tile label={next || choice("page") ? "Penalties on this page" : "Penalties"} value={penalties.length} />
              <Tile label="Slashed" value={exact(sum(penalties, ({ amount }) => amount))} />
              <Tile label="Burned so far" value={exact(sum(penalties, ({ burned }) => burned))} />
            </div>
            {penalties.map((penalty) => (
              <PenaltyCard key={penalty.number} penalty={penalty} />
            ))}
          </>
        )}
      </Loaded>
      {buttons}
    </>
  );
}
