import type { ComponentChildren } from "preact";
import type { Penalty } from "../data/queries.js";
import { abridged, exact, worded } from "../format.js";
import { Badge, Card, Facts, Table } from "./layout.js";
import { BlockLink, LedgerById, ValidatorLink } from "./links.js";

/** One penalty, with the sum that gives its amount and the votes that prove it. */
export function PenaltyCard({ penalty: p }: { penalty: Penalty }) {
  return (
    <Card
      title={`Penalty ${p.number}: ${worded(p.offence)}`}
      note={<Badge state={p.settled ? "settled" : "collecting"} />}
    >
      <div class="sum">
        <Term value={exact(p.stake)}>
          {p.proven_heights > 1 ? (
            `the most that each backer held at any of ${exact(p.proven_heights)} proven heights`
          ) : (
            <>
              stake after provider block <BlockLink height={p.provider_height} />
            </>
          )}
        </Term>
        <Term value={`× ${p.fraction}`}>for a {worded(p.offence)}</Term>
        <Term value={`= ${exact(p.amount)}`}>slashed, rounded down</Term>
      </div>
      <Facts
        of={{
          Validator: <ValidatorLink name={p.validator} />,
          Offence: (
            <>
              at height <BlockLink ledger={p.ledger_id} height={p.height} /> of <LedgerById id={p.ledger_id} />
            </>
          ),
          Proven: (
            <>
              in provider block <BlockLink height={p.ban_height} />
            </>
          ),
          "Slash fixed": (
            <>
              in provider block <BlockLink height={p.slash_height} />
            </>
          ),
          Burned: exact(p.burned),
          "Not on accounts' pages": !!p.unlisted && (
            <>
              {exact(p.unlisted)}, burned before version 3 of the rules. <code>harbor stake slashes</code> finds an
              account's part.
            </>
          ),
        }}
      />
      <Table
        rows={p.votes}
        empty={`The evidence is a certified report of ${p.ledger}: the validator attended under 5% of a whole window.`}
        columns={[
          ["Evidence", (vote, index) => `${index === 0 ? "First" : "Second"} ${vote.kind}`],
          ["Height", (vote) => exact(vote.height), "number minor"],
          ["Round", (vote) => vote.round, "number"],
          [
            "For block",
            (vote) => (
              <code class="bad" title={vote.block}>
                {abridged(vote.block)}
              </code>
            ),
          ],
          ["Signature", (vote) => <code title={vote.signature}>{abridged(vote.signature)}</code>, "minor"],
        ]}
      />
    </Card>
  );
}

function Term({ value, children }: { value: string; children: ComponentChildren }) {
  return (
    <span>
      <strong>{value}</strong>
      <span class="muted">{children}</span>
    </span>
  );
}
