# A retired ledger answered no query after a restart

**Found by.** An independent tester (a model), in the area `operators`.

**How it showed.** A third of the last set left after the retirement, and the others restarted. Their nodes held every block, and said "still catching up" for good.

**Cause.** After a start, a node is caught up only once a quorum of its set has answered. A retired ledger's set never changes, so departures and key rotations add up until no quorum is left.

**Fix.** A node that its supervisor has told of the retirement answers once it has replayed its own log and reached the provider's `reported_height`. That floor keeps an emptied or stale node from answering with old balances.

**Tests.** `TestARetiredLedgersNodeSignsNothingAndAnswersAlone` and `TestARetiredLedgerStaysReadableAndStillAcrossRestarts`.

**Cost.** A node between the provider's height and the true last block answers from its own, and names the height. Clients ask several nodes of a stopped ledger, and take the newest. A follower has no supervisor, and goes by its peers as before.
