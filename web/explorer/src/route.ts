// Places are in the URL's fragment, so that the node serves one page and any place can be linked to.

import { useEffect, useState } from "preact/hooks";

/** Returns the link to a place, such as ("ledger", "quill", "block", 7). */
export function link(...parts: (string | number | bigint)[]): string {
  return `#/${parts.map((part) => encodeURIComponent(String(part))).join("/")}`;
}

/** Goes to a place. If it is the current one, its page starts afresh. */
export function visit(href: string): void {
  if (location.hash === href) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = href;
}

function currentRoute(): string[] {
  try {
    return location.hash.slice(2).split("/").filter(Boolean).map(decodeURIComponent);
  } catch {
    // A broken escape names no page.
    return [location.hash];
  }
}

/** The parts of the current place, and a number that is new with each visit. */
export interface Route {
  parts: string[];
  visits: number;
}

/** Returns the current place. */
export function useRoute(): Route {
  const [route, setRoute] = useState({ parts: currentRoute(), visits: 0 });
  useEffect(() => {
    const follow = () => {
      setRoute(({ visits }) => ({ parts: currentRoute(), visits: visits + 1 }));
      scrollTo(0, 0);
    };
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return route;
}
