import { CadenceChart, RateChart } from "../charts/small.js";
import { type Ledger, useNetwork } from "../data/network.js";
import { type Beat, paceOf, readBeats } from "../data/pace.js";
import { livePeriodMs, useReading } from "../data/poll.js";
import { counted, exact, percent } from "../format.js";
import { Application } from "../parts/application.js";
import { IssuedCurrency } from "../parts/issue.js";
import { Badge, Card, Facts, Heading, Loaded, Notice, Table } from "../parts/layout.js";
import { BlockLink, LedgerLink, Moment, ValidatorLink } from "../parts/links.js";
import { Money } from "../parts/money.js";
import { Behind, Lease } from "../parts/standing.js";
import { LastBlock, Retirement } from "../parts/succession.js";
import { link } from "../route.js";

const deadlineNames = {
  launching: "Launch lapses",
  running: "Next acknowledgement due",
  retiring: "Retires",
  retired: "Retired",
};

/** One ledger: how it stands, this host's node of it, and its newest blocks. */
export function LedgerPage({ ledger }: { ledger: Ledger }) {
  const { overview, home, ledgers } = useNetwork();
  const { record, status, state } = ledger;
  const [terms, node, isConsumer] = [status?.terms ?? record?.terms, status?.node, ledger.id !== 0];
  const line = ledgers.filter(({ currency, state }) => currency === ledger.currency && state !== "launching");
  const [predecessor, successor] = [line.findLast(({ id }) => id < ledger.id), line.find(({ id }) => id > ledger.id)];
  const namesakes = ledgers.filter(({ id, name }) => name === ledger.name && id !== ledger.id);
  return (
    <>
      <Heading above="Ledger" title={ledger.label}>
        <Badge state={state} />
      </Heading>
      {state === "halted" && (
        <Notice>
          Its lease has run out, so it takes no transactions. It resumes when a relay brings news of the provider,
          unless the provider has retired it.
        </Notice>
      )}
      <Retirement ledger={ledger} />
      {node?.problem && <Notice>The node reports: {node.problem}</Notice>}
      <div class="pair">
        <Card title="Standing">
          <Facts
            of={{
              Application: terms && `${terms.application}, version ${terms.version}`,
              [state === "launching" ? "Asks to take over" : "Took over"]: predecessor && (
                <LedgerLink ledger={predecessor} />
              ),
              "Taken over by": state !== "launching" && successor && <LedgerLink ledger={successor} />,
              "Last block": record?.state === "retired" && <LastBlock ledger={ledger} />,
              "Others of this name": namesakes.length > 0 && (
                <span class="beside prose">
                  {namesakes.map((other) => (
                    <a key={other.key} href={link("ledger", other.id)}>
                      ledger {other.id}, {other.state}
                    </a>
                  ))}
                </span>
              ),
              Fee: terms && <Money asset={ledger.currency} amount={terms.fee} />,
              "Newest block": status && (
                <>
                  <BlockLink ledger={ledger.id} height={status.height} />, <Moment at={status.timeMs} />
                </>
              ),
              Approved:
                record?.state === "launching" &&
                `by ${percent(record.approved_power, record.set_power)} of the power; it needs over two thirds`,
              "Signed by the stake after": isConsumer && status && (
                <>
                  provider block <BlockLink height={status.providerHeight} />
                </>
              ),
              "Behind the provider": isConsumer && status && <Behind ledger={ledger} />,
              "Lease left": isConsumer && status && <Lease ledger={ledger} />,
              "Matured through": isConsumer && record && (
                <>
                  provider block <BlockLink height={record.matured_through} />
                </>
              ),
              Horizon: !isConsumer && status && <BlockLink height={status.maturedThrough} />,
              Updates: status && exact(status.updates),
              ...(record?.deadline && { [deadlineNames[record.state]]: <Moment at={record.deadline.time} /> }),
            }}
          />
        </Card>
        <Card title="This host's node">
          <Facts
            of={{
              API: state !== "launching" && <code>{ledger.url}</code>,
              Problem: ledger.problem,
              Role:
                node &&
                (node.validator ? (
                  <>
                    <ValidatorLink name={node.validator} />, {node.signing ? "signing" : "not signing"}
                  </>
                ) : (
                  "follower"
                )),
              Peers: node?.peers,
              Pool: node && counted(node.poolTxs, "transaction"),
              "Holds blocks from": status && exact(status.firstHeight),
              "Ledger id": ledger.id,
              Network: <code>{home.network}</code>,
            }}
          />
        </Card>
      </div>
      {isConsumer && status && <IssuedCurrency ledger={ledger} />}
      {state !== "launching" && state !== "retired" && (
        <NewestBlocks ledger={ledger} intervalMs={Number((status ?? home).settings?.blockIntervalMs)} />
      )}
      {status && <Application ledger={ledger} />}
      {!isConsumer && (
        <Card title="Settings">
          <Loaded reading={overview}>{({ settings }) => <Facts of={settings} />}</Loaded>
        </Card>
      )}
    </>
  );
}

function NewestBlocks({ ledger, intervalMs }: { ledger: Ledger; intervalMs: number }) {
  const reading = useReading<Beat[]>(ledger.key, (call, last) => readBeats(ledger, call, last), livePeriodMs);
  return (
    <Loaded reading={reading}>
      {(beats) => {
        const pace = paceOf(beats);
        return (
          <>
            <div class="pair large">
              <Card
                title="Transactions in each block"
                note={`at most ${exact(Math.max(...beats.map((beat) => beat.transactions), 0))}`}
              >
                <RateChart beats={beats} />
              </Card>
              <Card title="Time from block to block" note={pace && `lately ${exact(Math.round(pace.blockMs))} ms`}>
                <CadenceChart beats={beats} intervalMs={intervalMs} />
              </Card>
            </div>
            <Card title="Newest blocks">
              <Table
                rows={beats.slice(-15).reverse()}
                empty="It has no block yet."
                columns={[
                  ["Height", (beat) => <BlockLink ledger={ledger.id} height={beat.height} />],
                  ["Time", (beat) => <Moment at={beat.timeMs} />],
                  ["Leader", (beat) => <ValidatorLink name={beat.leader} />],
                  ["Round", (beat) => beat.round, "number minor"],
                  ["Transactions", (beat) => exact(beat.transactions), "number"],
                ]}
              />
            </Card>
          </>
        );
      }}
    </Loaded>
  );
}
