// The boxes that every page is made of.

import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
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

/** One column of a Table. A `number` is set to the right, and a `minor` one is left out on a phone. */
export type Column<Row> = [
  head: string,
  cell: (row: Row, index: number) => ComponentChildren,
  kind?: "number" | "centred" | "minor" | "number minor",
];

/** Rows under headings, or a sentence if there are none. */
export function Table<Row>({ rows, columns, empty }: { rows: readonly Row[]; columns: Column<Row>[]; empty: string }) {
  if (rows.length === 0) return <p class="muted">{empty}</p>;
  return (
    <div class="scroll">
      <table>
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
                <td key={head} class={kind}>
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
  stalled: "warn",
  retiring: "warn",
  jailed: "warn",
  "catching up": "warn",
  pending: "warn",
  collecting: "warn",
  halted: "bad",
  unreachable: "bad",
  banned: "bad",
  failed: "bad",
  expired: "bad",
};

/** A state, in a word and a colour. */
export function Badge({ state }: { state: string }) {
  return <span class={`badge ${tones[state] ?? ""}`}>{worded(state)}</span>;
}

/** Something that is wrong. */
export function Notice({ children }: Children) {
  return (
    <p class="notice" role="status">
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

/** Keeps the way through a paged list. It returns the current page's request, and draws the buttons given the next one's. */
export function usePages<Request>(
  first: Request,
): [Request, (next: Request | undefined, labels?: [string, string]) => ComponentChildren] {
  const [trail, setTrail] = useState<Request[]>([]);
  const buttons = (next: Request | undefined, [back, on] = ["Previous", "Next"]) =>
    (trail.length > 0 || next !== undefined) && (
      <div class="buttons">
        <button type="button" disabled={trail.length === 0} onClick={() => setTrail(trail.slice(0, -1))}>
          {back}
        </button>
        <button
          type="button"
          disabled={next === undefined}
          onClick={() => next !== undefined && setTrail([...trail, next])}
        >
          {on}
        </button>
      </div>
    );
  return [trail.at(-1) ?? first, buttons];
}
