# A halted consumer does not resume once one validator has failed over and another has a new disk

**Narrowed** by [the standby](shifts.md), which fails over with the same key. It now takes a signing key that is lost for good.

**Narrowed** by [the signer](signer.md#the-known-bugs). Losing `data/` no longer causes it. It remains for a validator that loses its signer's record too.

Found by an independent tester (a model), who was testing halts and the operator's tools. It is still open.

**How it shows.** During an outage of all relays, one of four validators fails over, and the consumer halts without its new key. Another then moves without `data/`. With the relays back, no block comes in 60 s.
The mover's status names the loss, who has not answered, and its marker. Deleting the marker resumed the ledger in 8 s, at the risk that the status names.

**Cause.** Under R4 and R7 the mover needs an answer from all three other seats, by the keys of the halted set. The new key reaches that set only in a block, which needs the mover's vote.

**Why the rule stays.** No code was tried. The only other answer to be had is that of the failover's new host, which knows nothing of its seat's votes, and [counting it is unsafe](bug-move-after-failover-never-closes.md) for an ended ledger.
A halted one is no different: a block may be final at its open height, signed by the mover, the dead host and a lying validator. If the new host could vouch, the mover, the liar and the fourth would make a quorum for another block.

**That is no proof that it cannot be mended.** R5 and R7 already let two validators of four get over a loss together, on the word of the other two, and one liar can fork that too.
So the new key could answer for its seat as one that has lost its record, at no more risk. It would need the provider's proven word on whose key that is, and care for an old key that is still in use. This has not been tried.

**What avoids it.** The manual's move copies `data/` if any ledger is halted, and the tester's script passes with `data/` copied. That does not help a disk that dies.

**Test.** `TestAValidatorGetsANewDiskInAHaltAfterAnotherHasFailedOver` is expected to fail.
