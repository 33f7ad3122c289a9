# Timing every feature

## The problem

Blocks at full load had been measured often. Restarts, catching up, history, events and the operator's chores had only
been tested small, and in the simulator. So each was run through the command line and the API on devnets of four
validators, at the usual size (a million accounts, 2,000 tx/s) and at up to ten times that, with its answer checked.

All of it ran on a 32-core AMD EPYC virtual machine that other work shared, with a load average from 10 to over 300.
Most figures are single runs, and none crossed a real network. Today's are in [performance.md](../docs/performance.md).

## What was wrong, worst first

**Catching up stood still when blocks were large.** At 2,000 tx/s a wiped validator signed again in 2 to 4 s. At 20,000
one took 28 s, and had not fetched its old blocks after two minutes. In a second try its height, read every 2 s, stayed
at 24 for over 10 s. A peer ignores requests once 4 MiB are queued for the asker, and the asker sent four at a time for
bodies of 2.9 MB. Each ignored request then counted as a failure of its own, so one silence benched a good peer for
16 s. Neither rule was wrong alone, and the simulator's blocks are too small to bring them together. The asker now
goes by the size of a peer's last answer, and counts a silence once. That second try took 26 s before and 14 s after.
With a snapshot to fetch it takes 5.5 to 8.7 s, and 11 to 12 s until it holds every block.

**A user could lose the network.** After a validator moved to a new address, the audit called it unreachable. The
cause was wider: only a supervisor ever refreshed a profile's list of nodes, so a user who came every day would still
be stranded once the founders had moved or left. Replacing the list with the published one would undo a user's own
edits, such as a proxy. So a profile keeps what was published at its last look, and applies only the difference. It
looks when the set's names or addresses have changed, and otherwise once an hour. A Go program that keeps its own
profile has to call `Profile.Follow` itself.

**Pruning came too late.** It ran only after a snapshot. Reading the code suggested two consequences, and the simulator
showed both. A wiped node with `keep_blocks` fetched history nearly to the start, which its disk was not sized for. And
setting `keep_blocks` on a full disk did nothing, since the snapshot could not be written. A node now tries after every
block until it has pruned once.

**Short blocks waited for nobody.** Every eighth leader waited 200 ms for distant votes, which at a `block_interval` of
10 ms is most of the time. It now waits only if the newest block shows someone absent, which still gives a distant
validator one block in eight.

| 2,000 tx/s, 10 ms | Load average | Blocks a second | p50 | p99 |
| --- | --- | --- | --- | --- |
| Before, two runs | 131, 85 | 23, 27 | 92, 89 ms | 269, 241 ms |
| After, in turn with those | 129, 116 | 59, 72 | 33, 28 ms | 214, 204 ms |
| After, three runs | 43 to 57 | 88 to 94 | 21 to 23 ms | 60 to 90 ms |
| After, two other runs | 88, 179 | 68, 27 | 27, 247 ms | 365, 1,039 ms |

**`harbor events` made a write for each event**, and decoded blocks that could not match its account. Run in turn on
about 1.1 million events, it went from 18 or 19 µs of CPU an event to 10, and with `--account` from 2.3 and 2.7 s of
CPU in all to 1.6. It still reads every result, since only that proves that none was left out.

## Memory over an hour

All 7.2 million transactions were saved, and latency followed the machine's load rather than the ledger's age. Resident
memory was level from the 4th minute, then rose by about 27 MiB on all four nodes between the 25th and the 35th. That
looked like a leak. The likely cause is Go's map of the last two minutes' ids, whose deleted slots make it double once:
a bare map with the same churn grew from 28 to 48 MiB in the same minutes, and stayed there for the rest of twelve
hours' worth. Rebuilding the map now and then would save that, for a pause in some block, and was not done. In the last
25 minutes two nodes were level, and two took one more step of about 10 MiB, which was not traced.

An hour at `3c22c58` stayed between 208 and 212 MiB. Its processor time rose from 85 to 136 ms/s in the last twenty minutes, which looked like
ageing. But a fresh devnet, loaded beside that one straight afterwards, took the same 150 ms/s: it was the machine.

## Disk

A block of 2,000 payments takes 467 KB: 286 of transactions, 172 of results and 8 of fingerprints. The results look
like waste, but each holds an id, two addresses and an amount, and old state is not kept to compute them again.

| On a real block | Body and results | Time to compress |
| --- | --- | --- |
| As it is | 458 KB | |
| S2, each on its own | 332 KB | 0.5 ms |
| S2's better mode, together | 306 KB | 1.3 ms |
| Zstandard's fastest, together | 302 KB | 3.0 ms |

The hope was that writing less would pay for S2. It did not: over 294 real blocks, four runs each, an append went from
0.7 or 0.8 ms of CPU to 1.3 or 1.4, for 26% less disk. That is time before every receipt, and the gain does not change
what an operator must do at 40 GB a day, which is to prune. So blocks are stored plain. The gain also rests on a few
senders being busy, since signatures and ids do not compress.

## What held, and what is left

Full disks, a second process on a folder, followers, a rolling restart, a move and a voted upgrade with the program
swapped all worked at the first try, under load, with every transaction saved.

- A plain restart at 20,000 tx/s replays up to 30 blocks, and took 7.4 s. At 2,000 the worst case is under 3 s.
- A node that is under 120 blocks behind a snapshot runs the blocks, however full. At 20,000 tx/s that took 21 s.
- Old blocks come four at a time, so over a long round trip backfill will be far slower than on loopback.
- A funding file of 256 MiB holds about 5.9 million accounts, so ten million could not be tried.
