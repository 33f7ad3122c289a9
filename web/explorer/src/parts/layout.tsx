// The boxes that every page is made of.

import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
import type { Reading } from "../data/poll.js";
import { worded } from "../format.js";

type Children = { children?: ComponentChildren };

/** The head of a page. It also names the browser's tab. */
export function Heading({ title, above, children }: { title: string; above?: ComponentChildren } & Children) {
  useEffect(() => {
    document.title = `${title} · Harbor`;
  }, [title]);
  return (
    <div class="heading">
      {above && <div class="above">{above}</div>}
      <h1>{title}</h1>
      {children}
    </div>
  );
}

/** A titled section. */
export function Card({ title, note, children }: { title: string; note?: ComponentChildren } & Children) {
  return (
    <section class="card" aria-label={title}>
      <header>
        <h2>{title}</h2>
        {note && <span class="muted">{note}</span>}
      </header>
      {children}
    </section>
  );
}

/** One headline number. */
export function Tile({ label, value, children }: { label: string; value?: ComponentChildren } & Children) {
  return (
    <div class="tile">
      <span class="muted">{label}</span>
      <strong>{value ?? "–"}</strong>
      <span class="muted">{children}</span>
    </div>
  );
}

/** Named values. One that is missing or empty is left out. */
export function Facts({ of }: { of: Record<string, ComponentChildren> }) {
  const shown = Object.entries(of).filter(([, value]) => value || value === 0);
  return (
    <dl class="facts">
      {shown.map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

/** One column of a Table. A `number` is set to the right. A phone leaves out a `minor` one, which must not be a row's subject. */
export type Column<Row> = [
  head: string,
  cell: (row: Row, index: number) => ComponentChildren,
  kind?: "number" | "centred" | "minor" | "number minor" | "centred minor",
];

/** Rows under headings, or a sentence if there are none. On a phone, a row of many cells wraps and labels each. */
export function Table<Row>({ rows, columns, empty }: { rows: readonly Row[]; columns: Column<Row>[]; empty: string }) {
  if (rows.length === 0) return <p class="muted">{empty}</p>;
  return (
    <div class="scroll">
      <table class={columns.length > 2 ? "wraps" : undefined}>
        <thead>
          <tr>
            {columns.map(([head, , kind]) => (
              <th key={head} class={kind}>
                {head}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row, index) => (
            <tr key={index}>
              {columns.map(([head, cell, kind]) => (
                <td key={head} class={kind} data-head={head}>
                  {cell(row, index)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

const tones: Record<string, string> = {
  running: "good",
  active: "good",
  succeeded: "good",
  delivered: "good",
  returned: "warn",
  settled: "good",
  never_left: "warn",
  in_flight: "warn",
  stalled: "warn",
  retiring: "warn",
  jailed: "warn",
  "catching up": "warn",
  pending: "warn",
  unchecked: "warn",
  collecting: "warn",
  down: "bad",
  halted: "bad",
  unreachable: "bad",
  banned: "bad",
  failed: "bad",
  expired: "bad",
  undone: "bad",
  frozen: "bad",
  paused: "warn",
};

/** A state, in a word and a colour. */
export function Badge({ state }: { state: string }) {
  return <span class={`badge ${tones[state] ?? ""}`}>{worded(state)}</span>;
}

/** Something that is wrong, or with another tone something that is news. */
export function Notice({ tone = "bad", children }: { tone?: "bad" | "warn" | "good" } & Children) {
  return (
    <p class="notice" data-tone={tone} role="status">
      {children}
    </p>
  );
}

/** Shows a reading once it is there, and says when it has failed. */
export function Loaded<T>({
  reading: { value, problem },
  children,
}: {
  reading: Reading<T>;
  children: (value: T) => ComponentChildren;
}) {
  return (
    <>
      {problem && (
        <Notice>
          {value === undefined ? "Not available" : "This is out of date"}: {problem}.
        </Notice>
      )}
      {value === undefined ? !problem && <p class="muted">Loading…</p> : children(value)}
    </>
  );
}
