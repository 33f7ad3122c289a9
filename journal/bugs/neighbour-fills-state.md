# A module filled another ledger's state for free

Found by an independent tester (a model). Fixed under version 7 of the rules.

**How it showed.** A module sent one unit to 400 new accounts on another ledger in each block. That ledger was soon 85% full, at a price of 1,741,000 of which nobody had paid any. An honest ledger's transfer to a new customer came back with `state_full`.

**Cause.** Only transactions paid for state, and one origin could take all the room that arrivals had. The records of transfers counted toward the limit too, on the provider as well.

**Fix.** [Each origin has a tab](../tabs-for-neighbours.md).

**Tests.** `TestHostileNeighboursTakeAQuarterOfAStateAtMostAndShutNobodyOut` has 28 hostile ledgers, against a consumer and against the provider. It fails under version 6, as do the other tests of `neighbour_test.go`
but for those of honest use and of the move. `TestEachOfManyOriginsFindsItsPartWhateverThoseBeforeItTook` has 255 origins, without ledgers. The tester's script fails before and passes after, on real processes.

**Cost.** Two more reads and writes for an arrival that adds state. One more read for a transaction that moves a foreign currency or sends a transfer, and two writes while that tab is not empty.
