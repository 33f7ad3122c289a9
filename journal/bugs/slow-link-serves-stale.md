# A node behind a slow link answered from an old state

Found by an independent tester (a model), who was testing the core. The last release has it too.

**How it showed.** With a downlink of 8 kB/s, or a round trip that grew to 50 s, a validator said that it was caught up. It gave balances that lacked payments whose receipts were 25 s old.

**Cause.** A peer counted as level by when its message was *read*. Bytes wait on a link as they do in a frozen process's socket, but the node kept running and kept hearing everyone,
so it never lost touch, and [the rule for one that has](../fresh-proof.md) never applied. An echo also counted however long it had taken, and for good.

**Fix.** `standing.Proof` keeps the uptime up to which the node has provably missed nothing: when the block after its head was due, or when it sent the echoes that over a third
has returned. The node answers for 5 s past that. An echo's number is now its time of sending, which replaces the count of losses and each peer's debt.

| Option | Verdict |
| --- | --- |
| Lose touch at each old head | Not run. A slow ledger would refuse clients for a round trip at every block |
| Demand an echo within each inquiry | Not run. An inquiry waits at most 400 ms for a round trip, and validators may be 1 s away. Old certificates also end inquiries |
| A proof that runs out | Chosen. It bounds an answer's age whatever the cause. It is a new timer, since no other goes by when a message was sent |

`Touch` stays, because it notices a cut in half a second.

**Test.** `TestANodeWhoseLinksGrowEverSlowerStopsAnswering` fails without the fix, at block 20 of 29. `TestAHaltedLedgerStaysReadableOverADistantLink` guards against gaps between proofs.
The tester's thin link shows the bug only in spells, and one run before the fix missed it. Its growing delay gave 93 old answers before, and none after.

**Cost.** Nothing while blocks come on time. On a halted or stalled ledger, or with a clock that is over 2 s wrong, a node exchanges echoes with a third of the power, [eight a second](restarts-collapse-1950-nodes.md).
An answer can still be three blocks and 5 s old, or more in a large set. Peers with an older program [got their own cure](old-peers-vouch-over-slow-link.md). So did a node whose [clock is slow](slow-clock-hides-slow-link.md).
