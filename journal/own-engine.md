# Why Harbor has its own consensus engine

## The problem

A validator runs 13 ledgers, and cost is why operators left replicated security in practice. So the aim
is one core for all 13, which is 77 ms a second for each node at 2,000 transactions a second.

## The options

These figures were taken before any of Harbor existed, with CometBFT v0.40.1 tuned, 150 validators of equal
stake, 150-byte signed payments, and an application with no Merkle tree and no state on disk.

| CometBFT | Wait p50 / p99 | Cores a node |
| --- | --- | --- |
| One machine of 24 cores, one ledger | 2.0 / 2.9 s and 2.2 / 3.6 s | 0.14, sending 3.1 MB/s |
| Three regions, one ledger at one-second blocks | 1.03 / 1.55 s | 0.40 |
| Three regions, 13 ledgers at 500 tx/s | 4.8 / 13 s | 0.07 |
| Three regions, 13 ledgers at 2,000 tx/s | nothing saved | |

It carries one such ledger, but 13 would need about five cores. Most of that is gossip: every vote and
every part of a block reaches a node from several peers. Two more reasons are not about speed, and no
tuning reaches them.

- **Its certificate does not prove its own block's results.** They are in the next header, so a verified
  receipt takes a further block, which alone would use most of a 1.5 s budget.
- **It cannot safely start from an old disk.** Restoring a backup is how honest operators double-sign, and
  here that costs 5% and a permanent ban.

A pipelined or DAG protocol was not built. The throughput is modest, the block interval is fixed at a
second, and the set may change at every height. With one height at a time and a certificate for each, light
clients, evidence and the height mapping all stay simple.

## What was chosen

A two-phase protocol with locks, as a pure state machine ([consensus-rules.md](consensus-rules.md)). Only
what is Harbor's subject is Harbor's code: curve arithmetic, erasure codes, TLS, RPC and metrics come from
libraries.

The engine around the rules is also free of goroutines, sockets and clocks. One lock guards it, and whoever
holds an event does the work. A loop fed by channels was the obvious alternative. It was not built: it adds
a wake-up to each of some 150 messages a second, and a node may use only a thirteenth of a core, so there
is no parallelism to gain. The same choice lets the simulator run the real code.

The price is that a block's execution holds up votes and API calls for some tens of milliseconds.
[wide-network.md](wide-network.md) and [one-machine.md](one-machine.md) have what came of it.
