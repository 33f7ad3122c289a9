/**
 * Lets the page call only ports of the host that the visitor opened, where the other ledgers' nodes are. A node cannot
 * say that in its header, since a proxy may hide that host from it. A policy's syntax has no room for an IPv6 address.
 */
export function confineCalls(): void {
  const ports = /^[a-z0-9.-]+$/.test(location.hostname) ? ` ${location.hostname}:*` : "";
  const policy = { httpEquiv: "Content-Security-Policy", content: `connect-src 'self'${ports}` };
  document.head.append(Object.assign(document.createElement("meta"), policy));
}
