# One neighbour could still hold up a freeze for minutes

Found by an independent tester (a model). Fixed under version 7 of the rules, and never released. **A limit is left** where a dozen ledgers act together.

**How it showed.** One ledger queued 4,096 transfers that were slow to arrive. An issuer froze 1,500 accounts and then Bob, who could still spend 20 s later. With 16 hostile issuers, so could the hundredth account that an honest one froze.

**Cause.** A freeze kept its place in [the list](../freezes-go-ahead.md) until its decree was taken, although the ledger had obeyed it minutes before. One that found no place was never listed later.

| Option | Why not |
| --- | --- |
| More places | Every packet carries the list, and an issuer can have more freezes than any list |
| The ledger proves how far it has heeded | It needs a new count in every proof and relay, and handling for blocks that are given up |
| Refuse what is not listed, and let the issuer repeat it | Each pass would begin with the same freezes |
| **Let waiting freezes take the places of those that were seen** | Chosen, and the only one built |

**Fix.** `transfer/overflow.go` keeps each issuer's unlisted freezes in order. A ledger's header says from which block of the provider it has had a packet. Once that is later than an issuer's listing, its waiting freezes replace its listed ones.
No issuer displaces another's. A freeze can now leave the list before an earlier unfreeze arrives, so the ledger records the number of each ban that it began ahead.

The places beyond the common ones were divided for 256 ledgers. They are now divided among those that there are, counted as at least 32, which gives each 60 freezes where it had four. Freezes also have 8,192 places in the queue, divided likewise.

**What is left.** While a queue is full, it takes 60 to 380 of an issuer's freezes, depending on how many of its own transfers wait there. The rest are repeated. To lift that, the queue would have to be unbounded for a hostile issuer too.
A relay that leaves the list out can make replaced freezes wait their turn.

**Tests.** `TestEveryFreezeOfALongListOvertakesOneNeighboursTransfers` and `TestAnIssuersFreezesOvertakeWhileOthersKeepTheListAndTheQueueFull` failed before. `TestAnEarlierUnfreezeEndsNoFreezeThatHasOvertakenIt` fails without the new record.
`TestFreezesOvertakeAndEndRightThroughCutsStallsAndATakeover` draws freezes, pauses, dust and faults at random. It passed 25 seeds, and keeps three. These run ledgers in one process.
