import { type CertifiedHeader, type Event, transferOf, type Validator } from "@harbor/client/api";
import { Meter } from "../charts/small.js";
import { fateOf, useLastHeight } from "../data/ending.js";
import type { Ledger } from "../data/network.js";
import { useReading } from "../data/poll.js";
import type { Vote } from "../data/queries.js";
import { allListed, counted, exact, percent, sum } from "../format.js";
import { Arguments } from "../parts/arguments.js";
import { Events } from "../parts/events.js";
import { Badge, Card, Facts, Heading, Loaded, Notice, Table } from "../parts/layout.js";
import {
  AccountLink,
  BlockLink,
  LedgerById,
  LedgerLink,
  Moment,
  TransactionLink,
  UserText,
  ValidatorLink,
} from "../parts/links.js";
import { numberOf, usePages } from "../parts/pages.js";
import { link } from "../route.js";

const pageTransactions = 50;

/** A packet or a piece of evidence, as far as it is shown. */
interface Delivery {
  packet?: {
    header: { ledger_id: number; height: number; matured_through: number; log: { length: number } };
    after: { length: number };
    entries: string[] | null;
  };
  evidence?: { ledger_id: number; first: Vote };
}

/** One block: its header, who certified it, what relays brought, and its transactions. */
export function BlockPage({ ledger, height }: { ledger: Ledger; height: number }) {
  const at = { height: BigInt(height) };
  const [reading, buttons] = usePages({
    name: "from",
    subject: height,
    read: async (cursor, call) => {
      const fromIndex = numberOf(cursor);
      const block = await ledger.service.getBlock({ ...at, fromIndex, count: pageTransactions }, call);
      return { block, fromIndex, count: block.block?.header?.txCount ?? 0 };
    },
    next: ({ fromIndex, count }) => (fromIndex + pageTransactions < count ? fromIndex + pageTransactions : undefined),
  });
  const set = useReading(String(height), (call) => ledger.service.getValidators(at, call));
  // The last block stays on the page while the next is read, and must keep its own number.
  const shownHeight = Number(reading.value?.block.block?.header?.height ?? height);
  const fate = fateOf(shownHeight, useLastHeight(ledger));
  const statusOf = (result?: { failure: string; events: Event[] }) => {
    if (result?.failure) return "failed";
    // A transfer may yet come back, and its own page follows it.
    return fate === "succeeded" && result?.events.some(transferOf) ? "sent" : fate;
  };
  return (
    <>
      <Heading above={<LedgerLink ledger={ledger} />} title={`Block ${exact(shownHeight)}`}>
        <span class="buttons">
          <a href={link("ledger", ledger.id, "block", Math.max(height - 1, 1))} aria-disabled={height === 1}>
            Previous
          </a>
          <a href={link("ledger", ledger.id, "block", height + 1)}>Next</a>
        </span>
      </Heading>
      {fate === "undone" && <Notice>This block was undone, since the ledger was ended at an earlier one.</Notice>}
      <Loaded reading={reading}>
        {({ block, fromIndex, count }) => (
          <>
            <HeaderCard block={block.block} validators={shownHeight === height ? set.value?.validators : undefined} />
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
                  ["Status", (_, index) => <Badge state={statusOf(block.results[index])} />],
                  ["Sender", (tx) => <AccountLink address={tx.sender} on={ledger.id} />],
                  [
                    "Operation",
                    ({ operations: [first, ...rest] }) =>
                      first && (
                        <>
                          <strong>
                            <UserText text={first.kind} />
                          </strong>{" "}
                          <Arguments ledger={ledger} operation={first} />
                          {rest.length > 0 && ` and ${rest.length} more`}
                        </>
                      ),
                  ],
                ]}
              />
              {buttons}
            </Card>
          </>
        )}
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
  const sourceOf = ({ packet, evidence }: Delivery) => packet?.header.ledger_id ?? evidence?.ledger_id ?? 0;
  const contentOf = ({ packet, evidence }: Delivery) => {
    if (!packet) return <span class="bad">two conflicting {evidence?.first.kind} votes</span>;
    // A proof of transfers travels as one entry more than the log has.
    const logged = packet.header.log.length - packet.after.length;
    const isProvider = packet.header.ledger_id === 0;
    const parts = [
      logged > 0 && counted(logged, isProvider ? "update" : "report"),
      (packet.entries?.length ?? 0) > logged && "news of transfers",
      !isProvider && `an acknowledgement through ${exact(packet.header.matured_through)}`,
    ];
    return <span class="prose">{allListed(parts.filter((part) => part !== false)) || "a heartbeat"}</span>;
  };
  return (
    <Card title="Brought by relays">
      <Table
        rows={deliveries}
        empty=""
        columns={[
          ["From", (delivery) => <LedgerById id={sourceOf(delivery)} />],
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
