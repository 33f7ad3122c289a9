# Memory follows the load and the machine

All figures are from an Intel Xeon (Emerald Rapids) virtual machine that other work kept busy, unless they name another.

## The problem

A node's memory was sized for 13 ledgers at 2,000 tx/s on a small machine, whatever it ran on.

- It collected garbage whenever its heap had grown by 15%, or 40 MiB. A study of release 0.5.0 on Zen 5 put that at 2.8 of a transaction's 18.4 µs.
- A [large state](paged-nodes.md) had a cache of 192 MiB. With ten million accounts drawn evenly, nearly every key cost a page, and the ledger stopped at 10,000 tx/s.

A calm node must stay as small as it was, and 13 or 200 busy ones must not together exhaust a machine or a container.

## What is spare

`memlimit.Spare` is the least of the kernel's `MemAvailable`, what each control group above the process leaves, and what its own limit on data leaves. Cached files count as spare.
`automemlimit` reads a group's limit but not its use, and the use is what other ledgers change. Other systems than Linux report nothing, so their nodes keep the calm sizes.

## Garbage

A collection costs about the same however much it frees. So a process gets room for four seconds of its garbage, less the 16 MiB a second that a calm ledger stays under, and at most 2 GiB.
It may take half of what is spare, times its share of the machine's cores. Those shares add up to one at most, so processes need not know of each other.

Only 8 KiB of garbage counts for each transaction that blocks save, by the blocks' own times. At first all garbage counted, and [callers earned room with bad calls](bugs/callers-earn-room-for-garbage.md).

| One validator on three cores | Cores before | After | Peak memory before | After |
| --- | --- | --- | --- | --- |
| 2,000 tx/s | 0.17 | 0.17 | 189 MiB | 179 MiB |
| 50,000 tx/s offered | 1.51 | 1.31 | 410 MiB | 1,507 MiB |

These are single runs. The second pair saved 50,500 and 45,500 in their windows, so it shows little: 29.9 against 28.8 µs. The study's prototype, on quiet cores, went from 20.3 to 13.8 µs.

| Other option | Why not |
| --- | --- |
| `GOMEMLIMIT` from the machine's size | Each process would have to know its share, and a calm one would fill it |
| A higher `GOGC` | Most of a calm node's heap is its state, so that doubles 13 ledgers for nothing |
| The prototype's rule, with no look at the machine | 13 busy ledgers could claim 26 GiB |

## The cache of a large state

Twice a second of the blocks' own time, the limit becomes 192 MiB plus 128 KiB for each transaction a second above 5,000. Going by the blocks' time keeps a calm ledger small while it catches up.

- It grows by at most a quarter of what is spare beyond a reserve, and then looks again. The reserve is a third of the most that was ever spare, and at least 1 GiB.
- It never falls below what the state has filled. The trie's pages are not given back, so evicting would cost reads and free nothing. Only a restart makes such a node small again.
- It ends at 10 GiB, which is about a hundred million balances. A node's number has 30 bits, so leaves can take 8 GiB.

A limit that follows the misses was considered and not built: it falls as the cache begins to work. [Large states at a high rate](large-states-at-a-high-rate.md) has the gain.
