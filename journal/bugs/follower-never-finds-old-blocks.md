# A follower never looked for the validator that keeps every block

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** With 1 of 12 validators keeping everything, 5 and 2 of 12 new followers never got their history.

**Cause.** A follower dials eight validators, and dialled others only when the set changed or it had few links.

**Fix.** While no credible peer gives a block that it needs, a follower swaps one link for the next validator's: every 2 s at first, and then more seldom, down to once a minute. After a minute it logs the height and names `--seed`.

**Test.** `TestAFollowerFindsTheOneValidatorThatHasTheOldBlocks`, in the simulator, whose links stay up when they are no longer wanted. So the dropping of the old link has no test.

**Cost.** Where nobody keeps everything, such a follower makes a handshake a minute for as long as it runs.

Dialling again was not enough: a link to a known validator is never closed, so each follower would have ended up in one of every validator's 64 places.
