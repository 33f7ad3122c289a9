import type { CertifiedHeader, Validator } from "@harbor/client/api";
import { Meter } from "../charts/small.js";
import { type Ledger, useNetwork } from "../data/network.js";
import { useReading } from "../data/poll.js";
import type { Vote } from "../data/queries.js";
import { counted, exact, percent, sum } from "../format.js";
import { Arguments, Events } from "../parts/events.js";
import { Badge, Card, Facts, Heading, Loaded, Table, usePages } from "../parts/layout.js";
import {
  AccountLink,
  BlockLink,
  LedgerLink,
  Moment,
  TransactionLink,
  UserText,
  ValidatorLink,
} from "../parts/links.js";
import { link } from "../route.js";

const pageTransactions = 50;

/** A packet or a piece of evidence, as far as it is shown. */
interface Delivery {
  packet?: { header: { ledger_id: number; height: number; matured_through: number }; entries: string[] | null };
  evidence?: { ledger_id: number; first: Vote };
}

/** One block: its header, who certified it, what relays brought, and its transactions. */
export function BlockPage({ ledger, height }: { ledger: Ledger; height: number }) {
  const [fromIndex, buttons] = usePages(0);
  const at = { height: BigInt(height) };
  const reading = useReading(`block ${fromIndex}`, (call) =>
    ledger.service.getBlock({ ...at, fromIndex, count: pageTransactions }, call),
  );
  const set = useReading("set", (call) => ledger.service.getValidators(at, call));
  return (
    <>
      <Heading above={<LedgerLink ledger={ledger} />} title={`Block ${exact(height)}`}>
        <span class="buttons">
          {height > 1 && <a href={link("ledger", ledger.handle, "block", height - 1)}>Previous</a>}
          <a href={link("ledger", ledger.handle, "block", height + 1)}>Next</a>
        </span>
      </Heading>
      <Loaded reading={reading}>
        {(block) => {
          const count = block.block?.header?.txCount ?? 0;
          return (
            <>
              <HeaderCard block={block.block} validators={set.value?.validators} />
              {block.deliveriesJson.length > 0 && (
                <Deliveries deliveries={block.deliveriesJson.map((text) => JSON.parse(text))} />
              )}
              {block.events.length > 0 && (
                <Card
                  title="The block's own events"
                  note={block.events.length > 200 && `the first 200 of ${exact(block.events.length)}`}
                >
                  <Events ledger={ledger} events={block.events.slice(0, 200)} />
                </Card>
              )}
              <Card
                title="Transactions"
                note={
                  count > 0 &&
                  `${exact(fromIndex + 1)} to ${exact(fromIndex + block.transactions.length)} of ${exact(count)}`
                }
              >
                <Table
                  rows={block.transactions}
                  empty="This block has none."
                  columns={[
                    ["Id", (tx) => <TransactionLink ledger={ledger} id={tx.id} />],
                    ["Status", (_, index) => <Badge state={block.results[index]?.failure ? "failed" : "succeeded"} />],
                    ["Sender", (tx) => <AccountLink address={tx.sender} />, "minor"],
                    [
                      "Operation",
                      ({ operations: [first, ...rest] }) =>
                        first && (
                          <>
                            <strong>
                              <UserText text={first.kind} />
                            </strong>{" "}
                            <span class="minor">
                              <Arguments operation={first} />
                            </span>
                            {rest.length > 0 && ` and ${rest.length} more`}
                          </>
                        ),
                    ],
                  ]}
                />
                {buttons(fromIndex + pageTransactions < count ? fromIndex + pageTransactions : undefined)}
              </Card>
            </>
          );
        }}
      </Loaded>
    </>
  );
}

function HeaderCard({ block, validators }: { block?: CertifiedHeader; validators?: Validator[] }) {
  const { header, certificate } = block ?? {};
  if (!header || !certificate) return null;
  const powerOf = (members: Validator[]) => sum(members, (member) => Number(member.power));
  const signers = validators?.filter((_, index) => ((certificate.signers[index >> 3] ?? 0) >> (index & 7)) & 1) ?? [];
  return (
    <Card title="Header">
      <Facts
        of={{
          Time: <Moment at={header.timeMs} whole />,
          Leader: <ValidatorLink name={header.leader} />,
          Certificate: validators && (
            <span class="beside prose">
              <Meter share={powerOf(signers) / powerOf(validators)} />
              {signers.length} of {counted(validators.length, "validator")} with{" "}
              {percent(powerOf(signers), powerOf(validators))} of the power, in round {certificate.round}
            </span>
          ),
          "Signed by the stake after": (
            <>
              provider block <BlockLink height={header.providerHeight} />
            </>
          ),
          [header.ledgerId === 0 ? "Horizon" : "Matured through"]: (
            <>
              provider block <BlockLink height={header.maturedThrough} />
            </>
          ),
          Hash: <code>{certificate.block}</code>,
          Parent: <code>{header.parent}</code>,
          "State root": <code>{header.state}</code>,
          "Results root": <code>{header.results}</code>,
        }}
      />
    </Card>
  );
}

function Deliveries({ deliveries }: { deliveries: Delivery[] }) {
  const { ledgers } = useNetwork();
  const sourceOf = ({ packet, evidence }: Delivery) => packet?.header.ledger_id ?? evidence?.ledger_id ?? 0;
  const contentOf = ({ packet, evidence }: Delivery) => {
    if (!packet) return <span class="bad">two conflicting {evidence?.first.kind} votes</span>;
    const entries = packet.entries?.length ?? 0;
    if (packet.header.ledger_id === 0) return entries > 0 ? counted(entries, "update") : "a heartbeat";
    return `${entries > 0 ? `${counted(entries, "report")}, and ` : ""}an acknowledgement through ${exact(packet.header.matured_through)}`;
  };
  return (
    <Card title="Brought by relays">
      <Table
        rows={deliveries}
        empty=""
        columns={[
          [
            "From",
            (delivery) => ledgers.find(({ id }) => id === sourceOf(delivery))?.name ?? `ledger ${sourceOf(delivery)}`,
          ],
          [
            "At its height",
            (delivery) => (
              <BlockLink
                ledger={sourceOf(delivery)}
                height={delivery.packet?.header.height ?? delivery.evidence?.first.height ?? 0}
              />
            ),
          ],
          ["Content", contentOf],
        ]}
      />
    </Card>
  );
}
