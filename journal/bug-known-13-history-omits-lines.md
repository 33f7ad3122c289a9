# `history` can lack lines if its node lies

This bug is open.

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it shows.** A proxy dropped two blocks whose lines cancel, and the command succeeded without two of bob's three payments.

**Cause.** Nothing in the state commits to an account's events. The client can only check that the lines add up to the proven balance.

These cures were weighed by reading, and none was built:

| Cure | Why not |
| --- | --- |
| A count or a running hash for each account, in the state | It is the true cure. But it adds to the state that every payment writes, changes every ledger's work and fees, and proves nothing about blocks from before the change |
| Read every block's results | That is `harbor events`, which exists and is complete. `history` exists to avoid it |
| Compare several nodes | Most users have one node with an index, their own, and agreement is no proof |

**Test.** `TestAHistoryWithoutTwoLinesThatCancelIsRefused` is expected to fail. The manual states the limit.
