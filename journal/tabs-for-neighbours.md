# What a neighbour adds to a state goes on its tab

**Problem.** A transfer pays its fee on its origin, which may be free, and a module's `EveryBlock` pays none. A tester (a model) had a module send one unit to 400 new accounts a block.
The destination had a limit of 2 MiB and a price of 1,000 a KiB. Within a minute it was 85% full and nobody had paid. It then [refused an issuer's freeze](bugs/neighbour-defeats-freeze.md), and [every other ledger's new customers](bugs/neighbour-fills-state.md).
The one rule was that arrivals stop at three quarters of the limit. It protected the ledger's own users, and nobody else.

**Design,** under version 7 of the rules, in `app/tabs.go` and `internal/ledger/tabs.go`. The net growth of an arrival, with its `OnArrival`, is added to its origin's tab.
[The manual](../docs/transfers.md#room-for-new-customers) has the bounds and the three ways to pay. The tab knows only an origin and a number of bytes, so anything else that arrives from a ledger can call `fitOnTab` too.

Only the chosen design was built. The others were weighed by reading, and their figures are arithmetic.

| Option | Why not |
| --- | --- |
| Take the price out of the transfer | The destination has no rate for a foreign currency, and a transfer would no longer arrive as it was sent |
| Every origin pays from the first byte | No first transfer could reach a ledger until somebody had got its currency |
| An equal share for each of 255 origins | A quarter of 1 GiB gives each 5,000 customers, even where it is the only neighbour |
| A share that refills with time | It slows the attack and does not bound it |
| Any fee on the destination refills it | Hostile ledgers would fill the state with honest users' fees: a quarter of 1 GiB in 17 minutes, at 1,000 transactions a second |
| Mark each account with its origin, until it pays a fee | It is exact, but adds an entry to each account and a read to every payment |
| **A reserved part, a common part, and three ways to pay** | Chosen. A payment in the ledger's own currency reads nothing more |

## Why these numbers

- **The common part.** An origin may use it while all tabs, plus a third of its own, are within an eighth of the limit. So the first gets 3/32 of the limit, and the second a quarter of that.
  That alone would not do: four hostile ledgers leave 1/256 of it. Hence a part for each origin that depends on no other.
- **Tabs do not count toward the three quarters.** Otherwise hostile ledgers could lift a state that was 70% full to that mark, and so close every reserved part. The common part does close there.
- **256 bytes for a transaction.** A fee already covers a KiB of new state, so whoever empties a tab with fees pays four times the going price. On a ledger with no fee that is free, as is filling it directly.
- **A price of at least 1.** With a price of 0, the tab account would pay for anything without holding funds.

## Every way in

| What another ledger can add | Before | Now |
| --- | --- | --- |
| Accounts, balances of foreign assets, invitations, and what `OnArrival` stores | Up to three quarters of the limit | On the tab. Growth of under 64 bytes too, which could use the reserve beyond the limit |
| Freezes and pauses | The same room, so they were refused with the rest | A pause, a holder's freeze and 8,192 others are free, and do not count: 0.8 MB for each issuer, and 102 bytes for each balance. Further ones go on the tab, or in 1.4 MB of fingerprints |
| Fingerprints of its transfers, even of refused ones | About 1 MB for each origin, counted | The same bound, not counted |
| Refused transfers that wait in the exit | 1,024 a block, counted | The same bound, not counted. The exit empties three times as fast |
| Records of the ledger's own transfers that a neighbour sends back | 100,000, counted | The same bound, not counted |
| The provider's queues, and their indexes | 32,768 for each destination, and as many returns, counted | Not counted. Each origin has 64 places more, so that others cannot take all |
| The provider's books | A few entries for each pair of ledgers, counted | The same bound, not counted |
| The provider's fee pool | An entry for each currency | Unchanged. Validators approved each |
| A return's balance, and what `OnReturn` stores | Within the reserve beyond the limit | Unchanged. Each answers a transfer that the ledger chose to send, and refusing `OnReturn` would leave its application's books wrong |

The records are not on the tab because none can be refused: a refusal is itself a record. They still take disk, about 350 bytes for a return on the provider.
That bound grows with the square of the number of ledgers. The provider stops reading a ledger at 65,536 entries, but each other ledger may by then hold 16,384 of its transfers, and send them all back.
If half of the hostile ledgers did that for the other half, 28 would leave 1.4 GB, and 254 would leave 95 GB. This is arithmetic, and was not run. Version 6 had the same bound.
A limit on what one origin has in all queues would cure it, but would let a few stalled destinations close an honest ledger's way to the others. It needs a design before `chain.MaxLedgers` rises.

The block that moves to version 7 scans those records once, to take them out of the size. Tabs start empty, so a ledger that was filled earlier takes freezes at once, and new customers only with a higher limit.

| How another ledger can hold up a decree | Now |
| --- | --- |
| It fills the destination's state | See above |
| It fills the destination's queue, so that the provider refuses the decree, or it waits | [Freezes and pauses go ahead](freezes-go-ahead.md) |
| It fills the issuer's exit with returns | As before: 1,024 join in a block and 3,072 leave, and decrees have room of their own. This was read, not run |
| It fills the provider's blocks with packets | As before: the ledgers' proofs share a block's bytes. This was read, not run |

## Freezes beyond the allowance

An issuer can be hostile too, so its freezes cannot all be free. Those of holders can: a frozen balance cannot leave, so there is at most one for each balance that was paid for or is on a tab.
With 8,192 freezes in force and a full tab, the freeze of an account that holds nothing goes back to its issuer. At first that account could then be paid, and spend. Now the freeze [holds by a fingerprint](bugs/refused-freeze-lets-spend.md).

## What it does not do

- A retired ledger's tab stays, and so does its share of the common part, until its currency is used.
- [What an application deletes](bugs/tab-fills-without-state.md) stays on the tab, up to the size of the state.
- No query shows a tab. A sender learns that it is full from a refusal.
- A ledger whose currency is in real use on the destination can spend the 256 bytes of each such transaction on dust.
