# One forged header made a TypeScript read fail beside three honest nodes

Found by an independent tester (a model).

**How it showed.** A node sent a header that named a provider's block which does not exist. The read threw `UnreachableError` after 10 s, and had asked no other node.

**Cause.** The check asked the provider for that block with all of the patience. The timer that asks further nodes had stopped at the first answer, so that the time for checking signatures would not count as silence.

**Fix.** The timer runs on, from the last bytes that arrived, as in Go. Checking signatures holds up timers too, so only a wait for the network brings in another node.

**Test.** "an answer whose check waits for the network…" in `web/client/test/failover.test.ts`.

**Cost.** An honest read that waits over 0.6 s for the provider, as for a set that has been replaced, is asked of further nodes meanwhile.
