// Places are in the URL's fragment, so that the node serves one page and any place can be linked to.

import { useEffect, useState } from "preact/hooks";

/** Returns the link to a place, such as ("ledger", "quill", "block", 7). */
export function link(...parts: (string | number | bigint)[]): string {
  return `#/${parts.map((part) => encodeURIComponent(String(part))).join("/")}`;
}

function currentRoute(): string[] {
  try {
    return location.hash.slice(2).split("/").filter(Boolean).map(decodeURIComponent);
  } catch {
    // A broken escape names no page.
    return [location.hash];
  }
}

/** Returns the parts of the current place. */
export function useRoute(): string[] {
  const [route, setRoute] = useState(currentRoute);
  useEffect(() => {
    const follow = () => {
      setRoute(currentRoute());
      scrollTo(0, 0);
    };
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return route;
}
