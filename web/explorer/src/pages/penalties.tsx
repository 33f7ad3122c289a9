import { useNetwork } from "../data/network.js";
import { slowPeriodMs, useReading } from "../data/poll.js";
import { query } from "../data/queries.js";
import { exact, sum } from "../format.js";
import { Heading, Loaded, Tile, usePages } from "../parts/layout.js";
import { PenaltyCard } from "../parts/penalty.js";

/** The network's penalties, newest first. */
export function PenaltiesPage() {
  const { provider } = useNetwork();
  const [request, buttons] = usePages<object>({});
  const reading = useReading(
    JSON.stringify(request),
    (call) => query(provider.service, "penalties", request, call),
    slowPeriodMs,
  );
  return (
    <>
      <Heading title="Penalties">
        <p class="muted">Each offence gets one slash, on the stake that backed it, however often it is proven.</p>
      </Heading>
      <Loaded reading={reading}>
        {({ penalties, next }) => (
          <>
            <div class="tiles">
              <Tile
                label={next || "from" in request ? "Penalties on this page" : "Penalties"}
                value={penalties.length}
              />
              <Tile label="Slashed" value={exact(sum(penalties, ({ amount }) => amount))} />
              <Tile label="Burned so far" value={exact(sum(penalties, ({ burned }) => burned))} />
            </div>
            {penalties.map((penalty) => (
              <PenaltyCard key={penalty.number} penalty={penalty} />
            ))}
          </>
        )}
      </Loaded>
      {buttons(reading.value?.next, ["Newer", "Older"])}
    </>
  );
}
