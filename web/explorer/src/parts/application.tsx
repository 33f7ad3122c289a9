// What a ledger's application can do, from its own description.

import { checkRequest, type Description, formOf, parseExact, stringifyExact } from "@harbor/client/api";
import type { Ledger } from "../data/network.js";
import { type Call, slowPeriodMs, useReading } from "../data/poll.js";
import { choice, choose } from "../route.js";
import { Card, Loaded, Table } from "./layout.js";
import { UserText } from "./links.js";

/** Lists the operations and the queries, and runs the query that the address names. */
export function Application({ ledger }: { ledger: Ledger }) {
  const reading = useReading<Description>(ledger.key, async (call) =>
    JSON.parse((await ledger.service.getApplication({}, call)).descriptionJson),
  );
  const version = (ledger.status ?? ledger.record)?.terms?.version;
  return (
    <Loaded reading={reading}>
      {(description) => (
        <>
          <Card title="Operations" note="a field with ? may be left out">
            <Table
              rows={description.operations}
              empty="It has none."
              columns={[
                ["Operation", ({ name }) => <UserText text={name} />],
                ["Arguments", (operation) => <code class="form">{formOf(operation.arguments)}</code>],
                ["In force", ({ since }) => (since > (version ?? 1) ? `from version ${since}` : "yes")],
              ]}
            />
          </Card>
          <Queries ledger={ledger} description={description} />
        </>
      )}
    </Loaded>
  );
}

type Described = { ledger: Ledger; description: Description };

function Queries({ ledger, description }: Described) {
  const chosen = description.queries.find(({ name }) => name === choice("query"));
  const needsNothing = chosen?.request.kind === "struct" && (chosen.request.fields ?? []).every((f) => f.optional);
  const request = choice("request") ?? (needsNothing ? "{}" : undefined);
  const ask = (event: SubmitEvent & { currentTarget: HTMLFormElement }) => {
    event.preventDefault();
    choose({ request: String(new FormData(event.currentTarget).get("request")).trim() || "{}" });
  };
  return (
    <Card title="Queries" note="answered by this node, without a proof">
      <div class="buttons tabs">
        {description.queries.map(({ name }) => (
          <button
            key={name}
            type="button"
            aria-pressed={name === chosen?.name}
            onClick={() => choose({ query: name, request: undefined })}
          >
            {name}
          </button>
        ))}
      </div>
      {chosen && (
        <form key={`${chosen.name} ${request}`} class="query" onSubmit={ask}>
          <code class="form">{formOf(chosen.request)}</code>
          <input name="request" aria-label="Request in JSON" placeholder="Request in JSON" defaultValue={request} />
          <button type="submit">Ask</button>
        </form>
      )}
      {chosen && request && <Answer ledger={ledger} description={description} name={chosen.name} request={request} />}
    </Card>
  );
}

function Answer({ ledger, description, name, request }: Described & { name: string; request: string }) {
  const read = async (call: Call) => {
    checkRequest(description, name, parseExact(request));
    const { answerJson, failure, detail } = await ledger.service.query({ name, requestJson: request }, call);
    if (failure) throw new Error(detail);
    return stringifyExact(parseExact(answerJson), 2);
  };
  const reading = useReading(`${ledger.key} ${name} ${request}`, read, slowPeriodMs);
  return <Loaded reading={reading}>{(answer) => <pre class="form">{answer}</pre>}</Loaded>;
}
