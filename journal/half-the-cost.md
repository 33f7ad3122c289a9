# Half the cost: what one machine shows

The aim was a loaded node at under half of what it cost at `5d3b21d`. The stages got faster, and the whole node did not
get there. On a machine that is over-full, the new engine at first [collapsed](overfull-machine.md).

The quiet machine is a 32-core Zen 3 without AVX-512, and the shared one a Zen 5 at a load average of 110 to 260.
**No quiet machine with AVX-512 was to be had.** Quiet figures are of `fd0e149` with the trial patience below, which
changes nothing while blocks are final within 700 ms. Shared figures are of `ac5cd41`.

| | Target | Measured | |
| --- | --- | --- | --- |
| Signatures of a block; of a certificate | 3.5; 2.3 times as fast | 3.9; 3.3 to 4.7, [vector against library](vector-signatures.md) | Met |
| Running a block | 2.5 times as fast | [1.8 to 2.1](running-without-reflection.md), and [2.2 later](second-profile.md) | **Missed** |
| A loaded node, vector code | 2.2 times cheaper | 1.5 for payments and 1.6 for items, shared | **Missed** |
| A loaded node, the library | 1.4 times cheaper | 1.08, quiet; 1.15 and 1.2, shared | **Missed** |
| Against CometBFT | 5.5 times cheaper | 2.9 with the library; not measured with vector code | **Missed** |
| A payment on the wire | 90 bytes | [87.6](compact-wire.md) | Met |
| A validator's memory | 3.5 GiB | About 180 MB a loaded node, so 2.2 GiB for 13, by arithmetic | Likely met |
| 1,950 nodes | 1.0 blocks a second | 0.6, and one collapse, with the library; `5d3b21d` made 0.8. [After a fix](overfull-machine.md), 0.97 with vector code on the other machine | **Missed** |
| Restart | No slower | Worst of seven: 2.5 s against 2.6, quiet; 3.1 to 3.8 against 4.0 to 4.6, shared | Met |
| A wiped node | No slower | 1.8 s against 2.7, quiet; 4.7, 14.6, 15.0 against 5.4, 5.5, 6.1, shared | **Missed** when busy; not traced |
| Queries and proofs, from the command line | No slower | 27 to 47 ms against 19 to 28, one quiet try each; about level when shared | Not shown |
| Export; launch of a million accounts | No slower | 2.6 s against 2.1; 6.9 against 5.7, quiet, and alike when shared | **Missed** |

An hour at full load was not part of these runs.

## 150 validators and one loaded ledger

`scripts/one-machine.sh busy`, quiet, in turn, with 10,000 accounts and not a million. Only the new build's runs were audited.

| | p99, ms | A consumer node, ms/s |
| --- | --- | --- |
| `fd0e149` | 1,119, 1,143, 1,111 | 62.1, 64.8, 63.1 |
| `5d3b21d` | 1,295, 1,335, 1,319 | 66.2, 68.1, 69.8 |
| `1f1daad` | 1,487, 1,463, 1,495 | 88.9, 87.1, 90.3 |
| CometBFT v0.40.1 | 3,504, 3,647, 3,912 | 181, 181, 184 |

## 40 validators and a million accounts

Shared, in turn, for 30 s, which is shorter than the time between the new build's snapshots. Most runs had a backlog,
so the work in the window was not always 2,000 tx/s, and the old build's first figure is surely too low for that reason.

| | Payments, ms/s | Items, ms/s | Worse p99, s |
| --- | --- | --- | --- |
| Vector code | 70, 72, 75 | 82, 82, 87 | 5.0, 3.1, 1.3 |
| The library | 89, 110, 96 | 100, 121, 106 | 22.7, 20.1, 8.4 |
| `5d3b21d` | 72, 111, 115 | 88, 129, 133 | 26.5, 3.3, 5.7 |

## 1,950 nodes

`scripts/one-machine.sh full`, quiet, with the library. No audit was completed.

| Build | Up in, s | Slowest ledger, blocks a second | p99, s | Saved of 25,350 |
| --- | --- | --- | --- | --- |
| `5d3b21d` | 35 | 0.80 | 3.3 | All |
| `a404930` | 103 | 0.60 | 7.0 | All |
| `ec73817`, with 52 nodes being profiled | 76 | 0 | Endless | 5,748 |
| `fd0e149` with the trial patience | 74 | 0.53 | 4.0 | All |

In the trace of `a404930` the median block was proposed 162 ms after its stamp, locked at 664 and final at 1,090, with 600 to
1,500 threads waiting for a core. The two rounds of votes take the time, and running the block takes 4 ms. First blocks took
11 to 23 s and three or four skipped rounds, some consumers halted during the start, and supervisors warned of downtime.

The collapse left no trace. The guess is that skipped rounds cost more than blocks, and so cause more of them. The trial
added to the patience three times whatever the usual block takes beyond 700 ms. That run did not collapse, but it was no faster, with a quarter
of the machine's time spent waiting for the disk. One run shows too little, so the change was not kept.

## Scenarios

Quiet, once, side by side on cores of their own or in groups. `hostile`, `update-storm`, `evidence-flood`, `slow-consumer`, `downtime` and `power-cut` held
every bound and passed their audits. `overload` held every bound in a later run on eight cores, at `ee8dd69`.
