# After a rotation of keys, a slow clock and a frozen node hide a retired ledger's end from TypeScript

**Closed.** The client no longer looks for an end at the ledger's own nodes: see [the TypeScript client on a proven standing](../typescript-on-standing.md).

**Found by.** A model, while making a test strict that an independent tester (a model) had found weakened.

**How it shows.** A ledger was retired, and three of four validators have changed their keys since. The clock is 30 s slow, and one node of the provider is frozen.
Sending an expired transaction gives `RefusedError`, which decides nothing, where it should give `ExpiredError`.

**Cause.** `findEnd` first gives the ledger 2 s to show a header that verifies, and here it counts as unreachable. A header of replaced keys needs the provider, where the frozen node probably uses up that time.

**Open.** One fix was tried: `findEnd` went on unless the ledger showed a recent block. It gave the right error, but [took minutes](expired-send-takes-minutes.md), and was undone.
[The fix for a wrong clock](wrong-clock-events-never-end.md) covers only a ledger whose keys are still current.

**Test.** "a frozen node of the provider hides no end from a slow clock after a rotation of keys" is expected to fail.
