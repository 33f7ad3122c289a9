# Spreading 150,000 payments a second

**The problem.** Blocks were spread as if they held 2,000 payments. At 40,000 a second on 150 machines, the header came 195 ms after the stamp, and sending took half of a machine's busy time.
The leader encoded each part under the engine's lock, and nothing of a block moved until its parent was saved.

## The roofline

For 150,000 payments a second among 150 validators, of which about 120 help. A signed payment has 143 bytes, and its signature and salt 68.

| Each second | Floor | 0.5.0, if it could | Now |
| --- | --- | --- | --- |
| A payment in a part, bytes | 72 | 96.4 | 84.3 |
| With spare shards and their names | 72 | 139 | 101 early, 117 late |
| Every validator receives, MB | 10.8 | 20.8 | 16 |
| The leader sends, MB | 10.8 | 20.8 | 16 |
| A helper sends, MB | 10.8 | 26 | 20 |
| Shards that a validator receives | | 1,600 | about 650 |
| The leader's work under the lock, ms | 0 | 100 | 0 |

The first row is measured, on Zipf payments among a million accounts. The others follow from it and from the shapes of parts. So bytes are within 1.5 times the floor, and a validator needs 130 Mbit/s in and 160 out.
The leader also receives 21 MB of forwards. On the machines of the full-size run a byte cost 36 ns at each end, so a helper's 36 MB will take 1.3 of its eight cores. On loopback they take 0.07.
**Bytes, and not messages or copies, are what such a ledger pays for.** Its messages cost 0.05 cores.

On the critical path are the last part, of 30 ms of payments, and three crossings of 136 ms together. That part has 380 KB. At 1 Gbit/s it takes 3 ms to encode and cut, 4 to leave the leader and 15 to leave a helper.

## What each change gains

Times are of an Intel Xeon (Emerald Rapids) that had other work.

| Change | Gain by itself |
| --- | --- |
| A job encodes and cuts any part over 32 KiB | 0.65 µs a payment for the compact form and 0.12 for the code and hashes leave the lock. Parts are cut side by side |
| The newest block that parts may refer to is kept whatever its size | 96.4 bytes become 84.6. From 58,000 payments on, a block had been too large for the 8 MiB of history, which was then empty. Indexing 130,000 takes the next leader 23 to 31 ms, in a job |
| Parts refer to the blocks before the parent | The index is ready a height ahead, and a part can be read while its parent is undecided |
| One spare shard for six in an early part, and for four in a late one | 1.36 times the part become 1.19 and 1.26 |
| Shards of up to 48 KiB in early parts | Names fall from 6% of a shard to 1%, and messages to a quarter |
| A message's pieces wait in borrowed pages | A helper's 18 MB each way took 89, 94 and 107 ms a second in such shards, and now 57, 65 and 78. In shards of 12 KiB they take 81 to 94 either way |
| The next leader deals while the parent is voted on | See below |

Together, in the simulator among 150 at 40,000 tx/s, a validator receives 470 messages and 7.4 MB a second, in place of 631 and 8.1. Its payments do not compress there, so that leaves out the second row.
The median machine uses 1.25 cores in place of 1.29, the busiest 1.46 in place of 1.54, and the p99 stays at 1.42 s. The largest validator sends a fifth of what the median does, since it does not help.

## Dealing ahead

Once the next leader has run a block of over 2 MiB, it deals parts of its own. Validators check them while they vote and save. A job first finds the offers that the parent holds, since entry nodes send to both leaders near a cutoff.
The opening cannot go ahead, as it holds the parent's commits, so nothing runs ahead either. A part that is marked as ahead and holds one is refused, since its attendance would be checked against the set before.

The simulator has 30 validators of eight cores here, and a worker that needs 9 µs a payment. So 60,000 tx/s on 400 Mbit/s stand for 150,000 on 1 Gbit/s. Figures are the worst region's p99 in s, for one or two seeds.

| | 45,000 on 200 Mbit/s | 60,000 on 400 | 67,000 on 400 |
| --- | --- | --- | --- |
| Before all this | 1.57 | 1.70 | Not run |
| Parts of 1.5 MiB from the start (`48fbdd4c`), but for a taper at the end | 7.2 | 12.5 | Not run |
| That, dealt ahead | 1.72 | 1.76 | Not run |
| Parts that are small at both ends | 1.58, 1.56 | 2.00, 1.63 | 13.7, 12.3 |
| **That, dealt ahead** | **1.58, 1.56** | **1.63, 1.60** | **1.68, 1.76** |

Those rows are from before [the steady window](one-steady-window.md). With it, 60,000 gives 7.8 s and saves 47,000 without dealing ahead, and 2.7 s and all of them with it. At 40,000 on 1 Gbit/s dealing ahead gains nothing.

## Wrong guesses

- **That larger parts were free.** Nobody can check or run any of a part until it is whole, so the worker stood idle at a block's start, and was 150 ms behind at its end. A part is now at most a quarter of the block so far, times the share of the period that is left, or 512 KiB if that is more.
  That holds only while blocks take over a quarter of the period. When it held always, a test of backlogs failed: one more part gave its leader a smaller window by chance, and the entry nodes' quotas overshot that.
- **That large shards suit late parts.** A helper needs 58 ms to send 48 KiB to 149 peers at 1 Gbit/s. Among 100 validators they made a block 14 ms later, and the p99 64 ms longer.
- **That an outline may overtake its part.** With the part in a job it did, so quick blocks seemed slower and leaders made fewer. On busy machines the p99 went from 0.9 to 1.1 s to 1.2 to 1.4, on six seeds.
- **That copies and system calls mattered.** A shard is one write to each peer, and all the links' work is 1% of eight cores. Writes were not coalesced further.

## Not known

Nothing here ran on separate machines, and the simulator has no TCP windows. A shard of 48 KiB needs three round trips on a connection that has been idle under CUBIC. Blocks large enough to have such shards should keep every connection warm, but that was only reasoned.

With real TCP between three emulated regions, seven validators saved only 30,000 to 41,000 of 50,000 tx/s, with their cores mostly idle and blocks final in 250 ms. What bounded those blocks was not traced.
