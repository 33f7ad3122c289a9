# Behind nginx, the explorer's own policy blocked the other ledgers

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** With a default `proxy_pass`, every other ledger's node was called unreachable.

**Cause.** The node built the policy's `connect-src` from the request's `Host`, and nginx sends its upstream's address there.

**Fix.** The header allows calls to any host, and the page adds a policy for the host in its own address before it draws anything. A browser enforces both. Scripts still come only from the node.

**Test.** "behind a proxy that hides the host's name, the page calls that host's ports and no other host", in `web/explorer/test/answers.test.ts`. It takes over from `TestThePageMayCallOnlyItsOwnHost`, which read the header.

**Cost.** None.
