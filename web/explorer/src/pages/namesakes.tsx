import type { GetTransactionResponse } from "@harbor/client/api";
import { useEffect } from "preact/hooks";
import type { Ledger, Node } from "../data/network.js";
import { slowPeriodMs, useReadings } from "../data/poll.js";
import { isKnown } from "../data/queries.js";
import { Badge, Card, Heading, Table } from "../parts/layout.js";
import { link, redirect } from "../route.js";

/**
 * Leads from an address with a ledger's name to one with its id. A retired ledger's name can pass to another, so it
 * looks for a transaction on each, and for a block or an item it asks which is meant.
 */
export function NamesakesPage({ namesakes, place }: { namesakes: Ledger[]; place: string[] }) {
  const [kind, id = ""] = place;
  const asked = kind === "tx" && namesakes.length > 1 ? namesakes : [];
  const lookupOn = useReadings<Node, GetTransactionResponse>(
    asked,
    ({ service }, call) => service.getTransaction({ id }, call),
    slowPeriodMs,
  );
  const meant =
    namesakes.length === 1 || !kind ? namesakes.at(-1) : asked.find((ledger) => isKnown(lookupOn(ledger).value));
  const href = meant && link("ledger", meant.id, ...place);
  useEffect(() => {
    if (href) redirect(href);
  }, [href]);

  if (href || asked.map(lookupOn).some(({ value, problem }) => !value && !problem))
    return <p class="muted">Loading…</p>;
  const findingOn = (ledger: Ledger) => {
    const { problem } = lookupOn(ledger);
    return (
      <span class="prose">{problem ? `It may be saved here, but ${problem}.` : "Its node does not have it."}</span>
    );
  };
  return (
    <>
      <Heading title={`Which ${namesakes[0]?.name}?`}>
        <p class="muted">The link gives a ledger's name, and {namesakes.length} ledgers have had it.</p>
      </Heading>
      <Card title="Ledgers of that name">
        <Table
          rows={namesakes}
          empty=""
          columns={[
            ["Ledger", (ledger) => <a href={link("ledger", ledger.id, ...place)}>{ledger.label}</a>],
            ["State", ({ state }) => <Badge state={state} />],
            [kind === "tx" ? "The transaction" : "", (ledger) => kind === "tx" && findingOn(ledger)],
          ]}
        />
      </Card>
    </>
  );
}
