// Who is down, in words.

import { Fragment } from "preact";
import { useRef } from "preact/hooks";
import { type Ledger, useNetwork } from "../data/network.js";
import { useReading } from "../data/poll.js";
import { queryAll } from "../data/queries.js";
import { allListed, listed } from "../format.js";
import { link } from "../route.js";
import { Notice } from "./layout.js";
import { Moment, ValidatorLink } from "./links.js";

/** Says on which ledgers something is so: "every ledger", or their names. */
export function useWhere(): (ledgers: Ledger[]) => string {
  const { live } = useNetwork();
  return (ledgers) =>
    live.length > 1 && ledgers.length === live.length ? "every ledger" : allListed(ledgers.map(({ label }) => label));
}

/** The notices above every page: who is down and where, what has stopped because of it, and who is back. */
export function OutageNotices() {
  const { live, outages } = useNetwork();
  const whereOf = useWhere();
  const groups = new Map<string, string[]>();
  for (const [name, ledgers] of outages.down)
    groups.set(whereOf(ledgers), [...(groups.get(whereOf(ledgers)) ?? []), name]);
  const stalled = live.filter(({ status }) => status?.state === "stalled");
  const cutOff = stalled.filter(({ status }) => !status?.node?.caughtUp);
  return (
    <>
      {(groups.size > 0 || stalled.length > 0) && (
        <Notice>
          {[...groups].map(([where, names]) => (
            <strong key={where}>
              <Names names={names} rest={`${link("validators")}?filter=down`} /> down on {where}.{" "}
            </strong>
          ))}
          {stalled.length > 0 &&
            `Blocks have stopped on ${whereOf(stalled)}. They need validators with over two thirds of the power. `}
          {cutOff.length > 0 &&
            `This host hears from too few on ${listed(cutOff.map(({ label }) => label))} to be sure that it is not the one cut off.`}
        </Notice>
      )}
      {outages.back.size > 0 && <Returns back={outages.back} />}
    </>
  );
}

function Returns({ back }: { back: Map<string, number> }) {
  const { service } = useNetwork().provider;
  // One that is jailed for its downtime stops being absent too.
  const { value } = useReading([...back].join(), async (call) => {
    const all = (await queryAll(service, "validators", {}, call)).flatMap((page) => page.validators);
    return all.filter(({ name, in_set }) => in_set && back.has(name)).map(({ name }) => name);
  });
  // The notice stays while the list is read again for one more return.
  const known = useRef<string[]>([]);
  known.current = value ?? known.current;
  const seated = known.current.filter((name) => back.has(name));
  if (seated.length === 0) return null;
  return (
    <Notice tone="good">
      <strong>
        <Names names={seated} rest={link("validators")} /> back
      </strong>{" "}
      (<Moment at={Math.max(...back.values())} />
      ).
    </Notice>
  );
}

const mostNames = 8;

/** Names as links, and the verb that they take. A long list ends in a link to the rest. */
function Names({ names, rest }: { names: string[]; rest: string }) {
  const sorted = names.toSorted((a, b) => a.localeCompare(b, "en", { numeric: true }));
  const links = sorted.slice(0, mostNames).map((name) => <ValidatorLink key={name} name={name} />);
  if (names.length > mostNames) links.push(<a href={rest}>{names.length - mostNames} more</a>);
  return (
    <>
      {links.map((one, index) => (
        <Fragment key={index}>
          {index > 0 && (index === links.length - 1 ? " and " : ", ")}
          {one}
        </Fragment>
      ))}{" "}
      {names.length === 1 ? "is" : "are"}
    </>
  );
}
