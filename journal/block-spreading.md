# Spreading a block

## The problem

A full block is 300 KB, and 149 validators need it within about 100 ms of the shortest path. Before Harbor
existed, filler blocks were timed on 150 machines in three regions, from proposal to commit certificate:

| The block goes | p50 / p99, ms | Sent, KB/s |
| --- | --- | --- |
| Whole, from the leader to all | 1,204 / 1,795 | 311 |
| Whole, down a tree | 1,510 / 1,990 | 311 |
| As 10 of 15 shards, in groups | 569 / 811 | 467 |
| As 50 of 75 shards | 276 / 619 | 484 |
| As 100 of 150 shards | 277 / 606 | 510 |

On one site all of these looked alike. An idle TCP connection sends about 14 KB before it waits a round trip,
so every message on the critical path must be smaller than that. The baseline used 3 KiB shards.

## Shards of the finished block, or transactions ahead

With shards of the finished block, checking 2,000 signatures comes after the proposal. The other design sends
most transactions 150 ms earlier, as a parcel. Both were built, and run as in [wide-network.md](wide-network.md):

| | p99, ms | p50, ms | A node sends, Mbit/s |
| --- | --- | --- | --- |
| The finished block alone | 1,383, 1,407, 1,399 | 831, 851, 847 | 3.6 |
| A parcel, and two thirds of the remainder's shards needed | 1,383, 1,391, 1,367 | 835, 839, 807 | 3.4 to 3.6 |
| **A parcel, and one third needed** | 1,311, 1,351, 1,335 | 767, 807, 799 | 4.0 to 4.2 |

**The expected gain was the wrong one.** Taking signatures off the critical path is worth about 15 ms. What
pays is that the remainder is small enough to triple, so a node can rebuild it from the nearest relayers
without a second crossing. That is worth 50 ms more, for 17% more traffic.

The code for the finished block alone is commit `cb68aab`, and that path still carries small blocks and
later rounds' ones.

The first parcel had to appear in the body unchanged. One transaction that expired in those 150 ms would then
have voided it, and anyone could have sent one in every block. A proposal now lists what it left out.

The parcel now leaves 200 ms ahead, and every validator runs it as well as checking it;
[wide-network.md](wide-network.md#sixth-running-the-block-before-it-is-proposed) has that step.

Entry nodes sending their own transactions to everyone would save a further hop. It was not built: a node
with a tenth of the traffic would upload 4 MB a second for one ledger.

## How many shards

Rebuilding 290 KB from a random choice of shards, on one core, best of three:

| Shards needed | 24 | 36 | 50 | 71 | 99 |
| --- | --- | --- | --- | --- | --- |
| Cauchy matrix, ms | 0.13 | 0.22 | 0.29 | 0.81 | 1.5 |
| Leopard, ms | 0.48 | 0.78 | 0.58 | 1.1 | 1.2 |

Messages cost more than coding: 149 each way take 4 to 8.5 ms a second. So a parcel, which is in no hurry,
has 12 KiB shards, and a loaded block takes about 65 messages in place of 149. On separate machines, with 150
validators, 3 KiB shards made the p99 100 to 280 ms longer; [wide-network.md](wide-network.md) has those runs.
