# A flood from many accounts to many destinations failed a bystander's transfers

Known from reading, and shown on real processes by an independent tester (a model).

**How it showed.** 4,000 accounts each sent transfers to another ledger id that does not exist. 34 of a bystander's 68 transfers, to a ledger that nobody else sent to, failed with `too_many_transfers_waiting`.

**Cause.** `hasExit` adds all waiting transfers to those of the sender and of the destination. With ever new parties the last two terms stay near 0, so the first alone filled the room. Any 32-bit id is a destination.

**Fix** (rules 4, `app/exit.go` and `app/reach.go`). Ids are given out in order, so a ledger keeps one number: the newest launch that it has heard of. Its *reach* is 32 past that, or past its own id.

- A transfer beyond the reach counts all that wait as its destination's. So a flood to such ids stops at half of the room. This needs no record of how a transfer was counted.
- Each id within the reach has an equal part of 8,192 further places. A transfer that the sum refuses still goes if the load of its sender and its destination is below that part: 240 on a new network's first consumer. That was too little, and [has grown](spared-destination-still-fails.md).

**A wrong guess.** The report suggested the first rule alone. But a crowd that floods one destination after another takes half of what is left each time, and 15 ids leave no place. A network with 12 consumers has nearly that many real ones.

| Other rule | Why not |
| --- | --- |
| The exact list of running ledgers | A consumer hears only of launches after its own, so the list would have to travel in proofs or in the genesis |
| Share ids among a fixed number of buckets | The flood then reaches the bystander's bucket too |
| A smaller share for each sender | Accounts are free. In the report each flooder has about 8 transfers waiting, and the bystander about 12 |

**What no rule can do.** A crowd can still flood the bystander's own destination, and once the room is full a few hundred transfers do that. Take a crowd whose accounts each act just as the bystander does, and offer more than the exit carries.
Some transfers must fail. The ledger sees the same blocks whichever of those accounts is the honest one, so whatever it refuses may be the bystander's. Only a fee makes that costly.

**Tests.** `TestACrowdThatFloodsEverNewDestinationsFailsNoBystander` was expected to fail. `TestACrowdThatFloodsOneDestinationAfterAnotherLeavesRoomForTheRest` plays the second flood on a consumer and on the provider, also for a ledger
that launched past the first reach. Both failed without the fix.

**Cost, and limits.** An exit can hold a quarter more, so a transfer behind the worst flood waits about three blocks longer. Each id that is ever given out makes the reserves smaller. A ledger that moves to rules 4 knows of no earlier launch,
so until [it is told](reserves-miss-old-launches.md) it treats ids over 32 past its own as beyond its reach. Those transfers still go while the room is under half full.
