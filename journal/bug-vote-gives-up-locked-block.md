# A vote on a ledger's end gave up a saved block on which its voters were locked

**Found by.** A review (by a model). It was listed as a limit by design, but [the proof](the-provider-records-the-end.md#what-cannot-be-mended) covers only a block that no voter holds.

**How it showed.** Four validators commit a block. Only two see its certificate, one gives a client a receipt, and both then lose their disks. The other two hold the block and a lock on it, but not as final.
They are too few to finish it, so the ledger ended by a vote at the block before, and the payment was `undone`. A first mend only made that vote need `--force`.

**Cause.** A vote could name only a block whose state a node had as final.

**Fix.** The vote names the locked block, and the provider's record stands for its certificate. The provider's rules are unchanged, since a ballot could always hold any header.

1. Each node of a retired ledger fetches the block of the newest lock that it hears of, and shows the header in its status.
2. `consumer end` takes that header from the validator's own node. It takes another node's only once over a third of the power has voted for it, since a made-up header could hold any state.
3. Once the end is recorded, a node runs the block and stores it with a blank certificate. Peers and both clients take that only for the very block that a vote has chosen.

A node first waits 4 s for a peer to bring the true certificate. That timer replaces none. Without it, a node that was merely late would store a blank where a certificate exists.

**A rival at the same height.** Clients and batches tell an undone block by its height. That was sound while every end was a final block. But a lock may have been overtaken in a later round, by a block that
only lost validators knew. Its receipts would then pass for kept. So a node offers its lock only while over a third of the power is linked to it, has its records, and has no later lock. A rival's certificate would have needed one of those.
A node that holds a rival all the same answers no query. That takes a faulty witness, or validators that return and finish an older rival in the seconds of the last vote. Clients would not notice, and no test covers it.

| Other ways, by reasoning only | What stands against it |
| --- | --- |
| Let those who lost their records sign a commit, once the vote has passed | Old clients could read that. But the keys may be lost too, and the signer needs a rule under which that commit is no double-sign |
| Have the provider refuse a vote below any lock | A lock whose block is lost would leave the ledger without an end for ever |
| Believe a blank header wherever a link or the tip proves it | Any node could strip any block, and leave its receipts unable to verify offline |

**Tests.** `TestTheValidatorsThatAreLeftCanEndALedgerAtASavedBlockOnWhichTheyAreLocked` was expected to fail. It now has the vote as well, with a wiped voter, a follower and a restart. Three more are beside it.
`TestAHeaderWithoutSignaturesIsBelievedOnlyWhereAVoteEndedItsLedger` and its twin in TypeScript cover the clients, and `TestAVoterTakesAnotherNodesWordForALockedBlockOnlyOnceAThirdHasVotedForIt` the command.

On real processes, one of three running validators was frozen again and again under load, until the other two were locked. That took 78 tries, so the run is no test. It and the fourth then lost their data and records.
A locked voter, a wiped one and one on another host ended the ledger at the locked block without `--force`. All four nodes ran its three payments, also after a restart, both clients read them, the audit passed, and a successor had them.

**Cost.** Programs of 0.4.0 cannot read a ledger that has ended in this way. A receipt with a blank certificate verifies only with the provider. No packet can carry that block, so its transfers wait for a successor.
With two thirds of the records lost, nothing rules out a rival, and the block can still only be given up by force. The same holds if the set has been paid and replaced, and a third or less holds the lock, since other nodes then believe no lock.
