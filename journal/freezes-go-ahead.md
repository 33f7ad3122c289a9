# Freezes and pauses overtake a ledger's queue

**Problem.** A decree travels in the provider's queue for its destination, in order with all transfers. This was found by listing the ways in which [a neighbour can harm a ledger](tabs-for-neighbours.md), and then shown by a test.

- One origin may fill half of the queue, which is 16,384 transfers. A ledger refuses 1,024 a block, so a freeze behind dust waits 16 blocks. If `OnArrival` uses 500 units of work, the ledger takes 24 a block, and the freeze waits 11 minutes.
- Each origin may take half of what is left, so 16 in turn fill the queue. The provider then refused every decree, and every other ledger's transfers.

**Design,** under version 7 of the rules, in `internal/crosschain/transfer/ahead.go`. The decree stays in the queue. The provider also keeps one list for each ledger of the freezes and pauses in its queue, and every packet proves that list.
After a block's arrivals, the ledger begins each ban whose transfer it has not yet had. The decree and whatever ends it still come in order.
Until then the ledger keeps the decree's number, and passes over an unfreeze that was queued earlier.

| Option | Why not |
| --- | --- |
| A second numbered queue for decrees | It needs its own counts in every proof and relay, and its own handling of blocks that are given up. Hostile issuers could fill it too |
| A shorter queue for origins that are being refused | Dust that is accepted slowly holds a freeze up just as well |
| The ledger looks ahead in the packet | A packet holds an eighth of a full queue |
| **A list that repeats what is in the queue** | Chosen. If a relay leaves it out, the decree still arrives in its turn |

Only the last was built. Ends of bans do not go ahead: two words about one account would then need ordering, and a late unfreeze loses no funds.

**Bounds.** 1,024 places are common, of which one issuer can take half. Beyond those each issuer has four pauses, and 60 freezes among 32 ledgers or four among 256. The list takes at most 110 KB of a packet, and is left out of a packet that brings no transfers.
At first every packet proved it. Those few bytes changed the course of the simulator's `TestHoardersOfCreditLeaveBlocksFull`, from 91.6% to 88.9% against a bound of 90%. Now four seeds give the same figures as before the change.
A decree that is listed is queued however long the queue is. Each origin also has 64 places in the queue itself, for transfers and other decrees.

A freeze that finds no place [takes that of one which the ledger has seen](bugs/freeze-waits-behind-a-full-list.md).

**The list is a new record, and replaces none.** It needs no new message, timer or count.
