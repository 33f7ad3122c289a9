// A long list, a page at a time. The page's cursor is in the address.

import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import { type Call, type Reading, useReading } from "../data/poll.js";
import { choice, choose } from "../route.js";

const longestTrail = 200;

/** How to read a list. The first page has no cursor. */
export interface List<Page> {
  /** The choice that holds the cursor. */
  name: string;
  /** What the list is of, if that can change while it is shown. */
  subject?: string | number;
  read: (cursor: string | undefined, call: Call, last?: Page) => Promise<Page>;
  next: (page: Page) => string | number | undefined;
  periodMs?: number;
  labels?: [back: string, on: string];
}

/** Keeps reading the chosen page of a list, and returns it with the buttons that turn it. */
export function usePages<Page>(list: List<Page>): [Reading<Page>, ComponentChildren] {
  const { name, labels: [back, on] = ["Previous", "Next"] } = list;
  const cursor = choice(name);
  const key = `${list.subject} ${cursor}`;
  const reading = useReading<Page>(key, (call, last) => list.read(cursor, call, last), list.periodMs);
  // The old page stays until the new one is there, so that the buttons do not move from under the reader.
  const shown = useRef(reading);
  const isTurning = reading.value === undefined && !reading.problem;
  if (!isTurning) shown.current = reading;
  const next = shown.current.value && list.next(shown.current.value);

  // Cursors lead only forward, so the browser's history keeps the earlier ones. A link from elsewhere has none.
  const trails: Record<string, string[] | undefined> = history.state ?? {};
  const trail = cursor ? trails[name] : [];
  const turn = (to: string | undefined, earlier: string[] = []) =>
    choose({ [name]: to }, { state: { ...trails, [name]: earlier.length > 0 ? earlier : undefined } });
  const buttons = (
    <div class="buttons" aria-busy={isTurning} hidden={!cursor && next === undefined && !isTurning}>
      <Button isOff={isTurning || !cursor} press={() => turn(trail?.at(-1), trail?.slice(0, -1))}>
        {trail ? back : "First"}
      </Button>
      <Button
        isOff={isTurning || next === undefined}
        press={() => turn(String(next), [...(trail ?? []), cursor ?? ""].slice(-longestTrail))}
      >
        {on}
      </Button>
    </div>
  );
  const { value, problem } = shown.current;
  return [shown.current, (value !== undefined || problem) && buttons];
}

/** A disabled button would drop the keyboard's focus, so this one only says that it is off. */
function Button({ isOff, press, children }: { isOff: boolean; press: () => void; children: ComponentChildren }) {
  return (
    <button type="button" aria-disabled={isOff} onClick={() => isOff || press()}>
      {children}
    </button>
  );
}

/** Returns the cursor for a query's `next` request. */
export const cursorOf = ({ next }: { next?: object }) => next && JSON.stringify(next);

/** Returns the request that cursorOf made a cursor of. */
export function requestOf(cursor = "{}"): object {
  try {
    return JSON.parse(cursor);
  } catch {
    throw new Error("the address names no page of this list");
  }
}

/** Returns the number in a cursor. */
export function numberOf(cursor = "0"): number {
  if (!/^\d{1,16}$/.test(cursor)) throw new Error("the address names no page of this list");
  return Number(cursor);
}
