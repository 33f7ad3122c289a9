# After a rotation of keys, a slow clock and a frozen node hid a retired ledger's end from TypeScript

**Found by.** A model, while making a test strict that an independent tester (a model) had found weakened.

**How it showed.** A ledger was retired, and three of four validators have changed their keys since. The clock is 30 s slow, and one node of the provider is frozen.
Sending an expired transaction gives `RefusedError`, which decides nothing, where it should give `ExpiredError`.

**Cause.** `findEnd` first gives the ledger 2 s to show a header that verifies, and here it counts as unreachable. A header of replaced keys needs the provider, where the frozen node probably uses up that time.

**Fix.** `findEnd` goes on unless the ledger shows a recent block. Hearing the ledger was no part of any proof: the provider proves a takeover, and closings are checked against a header that verifies.
[The fix for a wrong clock](bug-wrong-clock-events-never-end.md) had covered only a ledger whose keys are still current.

**Test.** "a frozen node of the provider hides no end from a slow clock after a rotation of keys" failed before. Its ledger has a successor; one that is only closed was not tried with a frozen node.

**Cost.** A sender whose transaction has expired, and who reaches no node of the ledger, now asks the provider once in each round of the nodes. That takes up to 4 s, and longer if the ledger is retired and its nodes are frozen.
