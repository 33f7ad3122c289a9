// The explorer's frame: it keeps the network live, and shows the page that the URL names.

import { connect, type GetStatusResponse } from "@harbor/client/api";
import { render } from "preact";
import { NetworkContext, useLiveNetwork, useNetwork } from "./data/network.js";
import { useReading } from "./data/poll.js";
import { abridged, listed } from "./format.js";
import { AccountPage } from "./pages/account.js";
import { BlockPage } from "./pages/block.js";
import { ItemPage } from "./pages/item.js";
import { LedgerPage } from "./pages/ledger.js";
import { NamesakesPage } from "./pages/namesakes.js";
import { OverviewPage } from "./pages/overview.js";
import { PenaltiesPage } from "./pages/penalties.js";
import { SearchPage } from "./pages/search.js";
import { TransactionPage } from "./pages/transaction.js";
import { ValidatorPage } from "./pages/validator.js";
import { ValidatorsPage } from "./pages/validators.js";
import { WithdrawalsPage } from "./pages/withdrawals.js";
import { Heading, Loaded, Notice } from "./parts/layout.js";
import { OutageNotices } from "./parts/outages.js";
import { confineCalls } from "./policy.js";
import { link, type Route, useRoute, visit } from "./route.js";

const sections = { "": "Network", validators: "Validators", withdrawals: "Withdrawals", penalties: "Penalties" };

function Explorer() {
  const route = useRoute();
  const home = useReading("home", (call) => connect(location.origin).getStatus({}, call));
  const search = (event: Event) => {
    event.preventDefault();
    const form = event.currentTarget as HTMLFormElement;
    const text = String(new FormData(form).get("text")).trim();
    if (text) visit(link("search", text));
    form.reset();
  };
  return (
    <>
      <header class="top">
        <a class="brand" href={link()}>
          <img src="icon.svg" alt="" />
          Harbor
        </a>
        <nav>
          {Object.entries(sections).map(([section, label]) => (
            <a
              key={section}
              href={link(section)}
              aria-current={section === (route.parts[0] ?? "") ? "page" : undefined}
            >
              {label}
            </a>
          ))}
        </nav>
        <form onSubmit={search}>
          <input
            name="text"
            type="search"
            aria-label="Search"
            placeholder="Address, transaction, height, item or name"
            maxLength={100}
            autocomplete="off"
            spellcheck={false}
          />
        </form>
      </header>
      <main>
        <Loaded reading={home}>{(status) => <Live home={status} route={route} />}</Loaded>
      </main>
    </>
  );
}

function Live({ home, route }: { home: GetStatusResponse; route: Route }) {
  const network = useLiveNetwork(home);
  const silent = network.live.filter(({ problem }) => problem);
  const [first] = silent;
  return (
    <NetworkContext.Provider value={network}>
      {first && (
        <Notice>
          <strong>
            No word from this host's {silent.length > 1 ? "nodes" : "node"} of {listed(silent.map(({ name }) => name))}.
          </strong>{" "}
          {first.url && (
            <>
              At <code>{first.url}</code>{" "}
            </>
          )}
          {first.problem}. The {silent.length > 1 ? "ledgers" : "ledger"} may well be running on other hosts. This page
          keeps trying.
        </Notice>
      )}
      <OutageNotices />
      {/* A page stays while only the last part changes, so that its link to the next block keeps the focus. */}
      <Page key={[route.restarts, ...route.parts.slice(0, 3)].join("/")} route={route.parts} />
      <footer class="muted">
        Network <code title={home.network}>{abridged(home.network)}</code>, on the word of the nodes at{" "}
        {location.hostname}. For proof, use <code>harbor</code> or a client library.
      </footer>
    </NetworkContext.Provider>
  );
}

function Page({ route: [section, subject, ...place] }: { route: string[] }) {
  const { ledgers, overview } = useNetwork();
  if (!section) return <OverviewPage />;
  if (section === "validators") return <ValidatorsPage />;
  if (section === "withdrawals") return <WithdrawalsPage />;
  if (section === "penalties") return <PenaltiesPage />;
  if (section === "validator" && subject) return <ValidatorPage name={subject} />;
  // What follows needs the list of ledgers.
  if (!overview.value && !overview.problem) return <p class="muted">Loading…</p>;
  if (section === "search" && subject) return <SearchPage text={subject} />;
  if (section === "account" && subject) return <AccountPage account={subject} />;
  const meant = section === "ledger" ? ledgers : [];
  const namesakes = meant.filter(({ name }) => name === subject);
  const launched = namesakes.filter(({ state }) => state !== "launching");
  if (namesakes.length > 0)
    return <NamesakesPage key={place.join()} namesakes={launched.length > 0 ? launched : namesakes} place={place} />;
  const ledger = meant.find(({ key }) => key === subject);
  const [kind, item = ""] = place;
  const number = /^\d+$/.test(item) && Number.isSafeInteger(Number(item)) ? Number(item) : undefined;
  if (ledger && !kind) return <LedgerPage ledger={ledger} />;
  if (ledger && kind === "block" && number) return <BlockPage ledger={ledger} height={number} />;
  if (ledger && kind === "item" && number !== undefined) return <ItemPage ledger={ledger} item={number} />;
  if (ledger && kind === "tx" && item) return <TransactionPage ledger={ledger} id={item} />;
  return (
    <Heading title="There is no such page">
      <p>
        Search above, or go to the <a href={link()}>network</a>.
      </p>
    </Heading>
  );
}

confineCalls();
render(<Explorer />, document.body);
