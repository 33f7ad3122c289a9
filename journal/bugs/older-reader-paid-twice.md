# A reader on earlier rules is paid twice, if the block that released a transfer is given up

**Open.** Found by reasoning (by a model), and then shown in one process.

**How it shows.** The provider is on version 6 of the rules, and a consumer on version 5. After a stall the provider [withholds](../withholding-after-a-stall.md) a transfer of 500, and then releases it.
The consumer takes it, and operators give up the releasing block by force. The provider takes the place for used, and sends the transfer again. The recipient gets 1,000.

**Cause.** A reader on version 5 does not record from which block it took a transfer.

**Why the sender cannot tell.** Take two histories. In one, a block with a transfer is read and given up, a second transfer is withheld, and a plain stall follows. In the other, a plain stall comes first, that second transfer is withheld, and the blocks that release it are read and given up.
The blocks that survive are the same in both, and so are the reader's counts. The first history needs the transfer sent, and the second needs it dropped. The reader's rules cannot change, since its blocks must replay.

| Option, by reasoning unless tried below | Why not |
| --- | --- |
| Drop the transfer | It is then lost in the first history. `--force` already warns that funds which the lost blocks sent may exist twice, and not of that |
| Release nothing to a reader on version 5 | Any stall of 3 s would stop its transfers until it upgrades |
| Note the counts in one block, and release in the next | It covers only the loss of a single block, and delays every release |
| Refuse `--force` while a reader is on version 5 | The stopped ledger would have no way out |

**The attempt.** We had the provider drop every withheld transfer whose place such a reader had counted. The test below passed. But in the first history a transfer of 7, which no lost block had held, was debited and never paid.

**A transfer between consumers.** An independent tester (a model) showed a second way on real processes, in 2 runs of 2. The provider and quill are on version 6, and tessel is on version 5. Both consumers read the provider's block that passes on 500, and it is given up by force.
The provider takes quill's [retained copy](lost-passage-leaves-books-short.md) and queues it again, and only a destination on version 6 drops a repeat. Alice has paid 500, and bob holds 1,000.
Retention made this case worse. Without it bob held 500, and the books counted none of it. The provider could book such a transfer without queueing it, but that loses it if tessel had not read the block. That was not tried.

**Until then.** Upgrade every ledger. Without `--force`, both commands refuse to give up a block that another ledger has read.

**Tests.** `TestAReaderOnEarlierRulesIsPaidOnceIfTheBlockThatReleasedATransferIsAbandoned` and `TestADestinationOnEarlierRulesIsPaidOnceThoughItsOriginRetainsTheTransfer` are expected to fail.
