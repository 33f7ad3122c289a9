# Bad calls earned a node room for garbage

A model found this by running two earlier bugs' scripts again. It was in no release.

[Room for garbage](../memory-follows-the-load.md#garbage) followed all that a process allocated. We had taken a high rate of garbage for a busy ledger, but callers and peers make garbage for free.
And a node that then falls idle does not collect, so it kept the memory. The [bound](../api-budget.md) at 2,000 transactions a second is 300 MiB.

| One caller with 900 idle connections, Intel Xeon (Emerald Rapids) | Before, two runs, MiB | After, one run |
| --- | --- | --- |
| Each made one bad call of 1 MB | 321; 343 | 119 |
| Each sent large frames | 367; 305 | 131 |

Now garbage counts only up to 8 KiB for each transaction that blocks save, so a ledger at 2,000 a second earns no room whatever else its node does. A supervisor earns none either.
`TestOnlySavedTransactionsEarnHeadroom` got 2 GiB for empty blocks without that limit.

| Other option | Why not |
| --- | --- |
| No room at all | It gave 127 and 132 MiB, but a busy ledger collects far too often |
| Subtract what the API allocates | Go does not count by goroutine, and peers make garbage too |
| Count saved transactions by the clock | Two blocks in one reading would double the rate, and a calm ledger would grow while it catches up |

A busy ledger keeps its room. In one pair of runs at 25,000 tx/s for 12 s, a lone validator collected 22 times before and 24 after, and peaked at 490 MiB in both.
A ledger that stalls keeps the rate of its last blocks, so callers can fill the room that those earned, and no more.
The 300 MiB also leave out the [seats](../single-calls.md#seats) of waiting `Submit` calls, which transactions in the pool earn.
