# A leaver waited for a validator that had failed over, though a quorum had closed the ledger

**Closed:** [the provider records a ledger's end](../the-provider-records-the-end.md), and a leaver waits for that, whoever stays.

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers. It was a regression of [the wait for a holder](leaver-safe-with-unheard-closing.md), and was never released.

**How it showed.** One of four hosts was dead at a retirement, and failed over afterwards. The export was `final`. The other three then left in turn, and the third was never called safe to stop.

**Cause.** A quorum's closings did only if none of the ledger's last validators stayed, by name. But a new host starts no node of a ledger that is already retired, so it can never be a holder.

**Fix.** That comparison goes by key. A quorum's closings do unless one of the last validators stays with the key of its seat. A holder still counts by name, so a rotation does not undo what it has shown.

A time limit was rejected, since it would also let go of leavers whose stayer is only down.

**Test.** The last case of `TestLeaversThatAreAQuorumWaitForAValidatorThatStays` failed before. The tester's script passes, as do those for a forced takeover and for three leavers whose stayer is held.

**Cost.** A rotation looks like a failover. If every last validator that stays has rotated its key since the ledger's end, leavers with a quorum's closings are safe at once. A stayer whose node is down then lacks those closings until a leaver starts again on its `data/`.
That is an open bug, and `TestLeaversWaitForAValidatorThatStaysAndHasRotatedItsKey` is expected to fail. No fix was tried: the set shows only a new key, and to wait by name is the bug above.

**Limit.** A leaver still waits for a last stayer that has its old key and no node of the ledger, as one that was down from the launch to the retirement. That ends when it rotates its key, or the ledger has a successor.
