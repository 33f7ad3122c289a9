# Followers kept a validator on a thin link from asking to be spared

**Found by.** An independent tester (a model), in the area of consensus, by reading. It was shown on the engine's test cluster, not on real processes.

**How it showed.** One of four validators was far behind at 80 payments a second. It sent 27 `Spare` messages in 10 s, and 6 once it had 64 followers. Each holds for 2 s, so new blocks filled its link in between.

**Cause.** [The threshold](restarts-collapse-1950-nodes.md) of 512 bytes counted every peer, and every peer was asked. Followers send no parts of blocks.

**Fix.** Only peers with a signing key count, and only they are asked. Seats would not do, since the set of a node that is behind may lack some who lead now.

**Test.** `TestFollowersDoNotKeepAValidatorFromAskingToBeSpared` failed before the fix.

**Strangers with keys.** Anyone can draw a key, and beside 64 such strangers the validator again asked 6 times in place of 27. Now only peers with a seat count, and all with a key are still asked.
`TestStrangersWithKeysDoNotKeepAValidatorFromAskingToBeSpared` failed before.

**Cost.** The threshold no longer pays for the messages to peers without a seat. Those are at most 64 strangers, the previous set and the seeds.
