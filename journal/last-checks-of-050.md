# The last checks of release 0.5.0

## The question

A third of Harbor's bugs once came from other fixes. So which of the last fixes should stay? Each family went to an independent tester (a model), who ran it on real processes beside the code before it, f376f7b9.

## What held before those fixes

| Check of f376f7b9 | Size | Outcome |
| --- | --- | --- |
| Records of clients' requests, held against the promises | 19 records, 202,222 transactions, 408 faults, 65 power cuts | No broken promise. The checker made 1,487 complaints of six kinds, which its author traced to documented behaviour, to its own full disk, and to one gap in the manual |
| A rolling upgrade from 0.4.0 under load | A quick ledger, a module, an issuer, shared accounts, a remote signer, a retired ledger and a paged state | All 37,524 transactions were saved. Old receipts, records, pages and journals opened, and six ledgers replayed from block 1 |
| Batches from three homes at once | 179,285 deposits, 65 faults | None was doubled or missing |

The same testers made 14 finds. Five of them needed a forced `abandon`.

## What the fixes broke

| Fix | What a tester did with it | Decision |
| --- | --- | --- |
| [A vote for a locked block](bugs/vote-gives-up-locked-block.md) | Froze a whole ledger's funds, and crashed wiped nodes | Undone. The bug loses one block, after `--force` |
| [Stopping a consumer before it fills the disk](bugs/free-ledger-fills-disk.md) | Stopped a ledger whose nodes would have pruned | Undone. A stopped node cannot make the room that it waits for |
| [Judging a crowded link by its round trips](bugs/early-queue-underrates-uplink.md) | Lost most of a burst between two far regions | Undone. Part of that loss was older, and got a fix of its own |
| [Retained transfers](bugs/lost-passage-leaves-books-short.md) | Filled a small state, and paid twice on a ledger with version 5 of the rules | Kept, since the bug lost funds between upgraded ledgers. The first is mended, and the second is open |
| [The log of accepted transactions](bugs/restart-forgets-accepted.md) | Hung every answer on a hung disk | Kept and mended |
| [TypeScript's reading ahead](bugs/ts-follower-falls-behind-deposits.md) | Doubled the bytes on a thin link, and called on after an abort | Kept and mended |
| Keeping an operator's key in a remote signer | Left the signer's own key unguarded | Kept and mended |

Each of these had passed its own tests.
The mends of the last four have had no tester of their own.

## A seed that moved

Retaining transfers changed no line of the engine, yet [seed 30113 broke the bound on waits again](bugs/known-04-sudden-load-waits.md#seed-30113-fails-again). Half of that network's seeds do. A test of one seed shows a cure only if its neighbours pass too.
