// Has each call name its ledger, as api.DialLedger does in Go.

/** Returns a fetch whose calls reach a retired ledger even after a newer one has taken its ports. */
export function addressedTo(ledgerId: number, fetch?: typeof globalThis.fetch): typeof globalThis.fetch {
  return (url, init) => {
    const headers = new Headers(init?.headers);
    headers.set("Accept", `*/*; ledger=${ledgerId}`);
    return (fetch ?? globalThis.fetch)(url, { ...init, headers });
  };
}
