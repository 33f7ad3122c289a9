# A halted consumer did not resume once one validator has failed over and another has a new disk

Found by an independent tester (a model), who was testing halts and the operator's tools.

**How it showed.** During an outage of all relays, one of four validators fails over, and the consumer halts without its new key. Another then moves without `data/`. With the relays back, no block comes in 60 s.
The mover's status names the loss, who has not answered, and its marker. Deleting the marker resumed the ledger in 8 s, at the risk that the status names.

**Cause.** Under R4 and R7 the mover needs an answer from all three other seats, by the keys of the halted set. The new key reaches that set only in a block, which needs the mover's vote.

**Fix.** On a halted ledger, the holder of a seat's new key now answers for that seat, as a validator that has lost its record. The proof of whose key it is comes from the host's checkpoint, which must be newer than the halted set and name the same operator.
It does not count if the old key is linked or has vouched, if the node has only rebooted, or on a retired ledger, which a vote can end. A host renews its checkpoint as it starts and at least every ten minutes, so the halt can last that much longer.

**The risk.** Such an answer never counts among the intact third of R5, so this forks nothing while nobody lies. But the lost key now counts toward the faulty third, as a lost record always has:
with [enough lost keys, lost records and liars together](move-after-failover-never-closes.md), a final block can be hidden. The only other way out was `validator moved --forget`, which asks nobody at all.

**What has no fix.** If the lost key's own vote is needed, [the ledger stays stopped](gap-lost-signing-key-stops-ledger.md).

**Test.** `TestAValidatorGetsANewDiskInAHaltAfterAnotherHasFailedOver`, which was expected to fail. It now gives the node that checkpoint, after two that must not count. On real processes the ledger stayed halted for 60 s without the fix, and resumed with it.
