// Places are in the URL's fragment, so that the node serves one page and any place can be linked to. A page's tab,
// filter and place in a list follow a "?" there, so that Back and reload keep them.

import { useEffect, useState } from "preact/hooks";

/** Returns the link to a place, such as ("ledger", 1, "block", 7). */
export function link(...parts: (string | number | bigint)[]): string {
  return `#/${parts.map((part) => encodeURIComponent(String(part))).join("/")}`;
}

const restart = "restart";

/** Goes to a place. If it is the current one, its page starts afresh. */
export function visit(href: string): void {
  if (location.hash === href) dispatchEvent(new Event(restart));
  else location.hash = href;
}

const currentPath = () => location.hash.replace(/\?.*/s, "");
const currentChoices = () => new URLSearchParams(location.hash.slice(currentPath().length));

/** Returns one of the choices in the address. The frame redraws the page whenever they change. */
export const choice = (name: string) => currentChoices().get(name) ?? undefined;

/**
 * Changes choices, and removes those that are undefined or empty. That is a step for Back unless it `amends` the
 * current one, as typing does. The browser keeps `state` with the step.
 */
export function choose(
  changes: Record<string, string | undefined>,
  { amends = false, state = history.state as unknown } = {},
): void {
  const choices = currentChoices();
  for (const [name, value] of Object.entries(changes)) {
    if (value) choices.set(name, value);
    else choices.delete(name);
  }
  const href = currentPath() + (choices.size > 0 ? `?${choices}` : "");
  if (href === location.hash) return;
  history[amends ? "replaceState" : "pushState"](state, "", href);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Goes to a better address for the same page, with the same choices, and leaves no step for Back. */
export function redirect(href: string): void {
  location.replace(href + location.hash.slice(currentPath().length));
}

function currentParts(): string[] {
  try {
    return currentPath().slice(2).split("/").filter(Boolean).map(decodeURIComponent);
  } catch {
    // A broken escape names no page.
    return [location.hash];
  }
}

/** The parts of the current place, and how often a page has been asked to start afresh. */
export interface Route {
  parts: string[];
  restarts: number;
}

/** Returns the current place. */
export function useRoute(): Route {
  const [route, setRoute] = useState({ parts: currentParts(), restarts: 0 });
  useEffect(() => {
    let path = currentPath();
    const follow = ({ type }: Event) => {
      setRoute(({ restarts }) => ({ parts: currentParts(), restarts: restarts + Number(type === restart) }));
      if (path !== currentPath()) scrollTo(0, 0);
      path = currentPath();
    };
    const stopper = new AbortController();
    for (const type of ["hashchange", restart]) addEventListener(type, follow, { signal: stopper.signal });
    return () => stopper.abort();
  }, []);
  return route;
}
