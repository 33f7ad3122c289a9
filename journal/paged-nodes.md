# A hundred million accounts on real nodes

## The problem

[A state in pages](paged-state.md) worked within one process, but no ledger of that size could be started. A wiped node would have run up to 19,200 blocks
after its snapshot. One damaged page rebuilt them all. A block of cold reads could take a minute. Launch, export and the audit held the whole state in memory.

## Measured

`scripts/large-state.sh` runs four validators on one AMD EPYC virtual machine with 32 cores and one disk. It drops their pages from the system's cache about every second.
A tenth of all payments open an account. Each figure is from one run, and a range is over its four nodes.

| Accounts | Traffic | tx/s | Seconds | p99, ms | Cores | Peak MiB | GB written a day, with the log |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 million | Zipf | 2,000 | 90 | 1,031 | 0.11 to 0.12 | 207 | 22 |
| 10 million, on four shared cores | Zipf | 2,000 | 90 | 1,031 | 0.13 to 0.18 | 240 | Not measured, since one node exported |
| 100 million | Zipf | 2,000 | 70 | 1,047 | 0.25 to 0.28 | 404 | 40 |
| 100 million, after a burst | Zipf | 2,000 | 45 | 1,047 | 0.23 to 0.27 | 557 | 48 |
| 100 million | Uniform | 2,000 | 30 | 1,119 | 0.63 to 0.67 | 563 | 80 |
| 100 million | Zipf | 10,000 | 30 | 1,151 | 0.83 to 0.93 | 581 | 176 |
| 100 million, from a cold start on a busy host | Zipf | 10,000 | 60 | 1,695 | 0.92 to 1.02 | 551 | 182 |

A killed node signed again after 2.9 and 3.0 s. Making the first state took 175 and 196 s, or 6 minutes and 345 MiB on four cores. Loading it took four nodes 66 s together.

**No run was long enough to fill the deltas' budget,** which takes about an hour. In one process, 3,000 blocks peaked at 644 MiB and wrote 197 KB each, or 17 GB a day.
Full deltas should add about 110 MiB to a node's 560, their rewrites about 10 GB a day, and snapshots 15. That is reasoned.

An export took 220 s, while p99 stayed at 1,047 ms. In its first 90 s no node passed 320 MiB.

A million accounts cost what they did in release 0.3. With both networks running at once, for three spans of 30 s, a node took 0.098 cores before and 0.099 now.

**The aim of 3 minutes after a wipe is missed.** On a ledger of 270 blocks a wiped node signed after 97 s, with a peak of 593 MiB, but only because it ran those blocks.
A second run was built to jump sooner and to run no block meanwhile. It loaded its first state for 50 s, and then fetched 85 chunks a second. The run ended at 71%.
The whole download would have taken 150 s, and the blocks since about 40 more. The link was a fifth full, and what limits the rate has not been traced.

A slow link was tried at a smaller scale, with the same change and ten blocks a second. 3.3 million accounts crossed 10 Mbit/s in 116 s, which is four periods of offers,
and the node signed after 184 s. A hundred million on 100 Mbit/s would take one period, and are untried.

## The aim of 0.15 cores is missed

The rest of a node takes 0.11, which leaves 40 ms a block. A quarter of the balances in a block are not in the cache, about 1,150 with the new ones. So each could cost 35 µs, and costs about 120.
A profile of one node, which came to 0.21 cores, shows where:

| Work | Cores |
| --- | --- |
| Loading pages for blocks, half of it hashing | 0.054 |
| Checkpoints, over half of it reading | 0.042 |
| Admission's reads, one at a time, for a third of all clients | 0.029 |
| Hashing paths | 0.011 |
| The rest of the node | 0.078 |

Among 150 validators the third row all but vanishes. With 100 MB of the system's cache, a checkpoint's reads mostly do too.

A second profile, of 60 s on a loaded machine with three of four validators up, came to 0.24 cores. Loading pages took 0.055, checkpoints 0.043 and admission 0.032.
Across those, `fadvise` alone took 0.037 and hashing whole pages 0.029. So starting the reads uses nearly all of the 0.04 that the aim leaves. Only fewer reads can meet it.

### How to read

This is the processor time of one random read of 3 KB, in µs.

| Reads started together | `fadvise`, then `pread` | `io_submit` with `O_DIRECT` | One at a time with `O_DIRECT` |
| --- | --- | --- | --- |
| 1 | 57 | 38 | 48 |
| 14 | 11 | 7.5 | 43 |
| 64 | 8.3 | 5.4 | 47 |

The size of the batch matters, and the interface hardly does. So pages are ordered with `fadvise`, which is one library call and lets a host with spare memory use it.
A block looks 256 transactions ahead in place of 32. A checkpoint orders a page's grandchildren, since its children each have only two or three.
Together these took the benchmark from 194 ms a block to 157, on a shared machine. They replaced 16 goroutines a batch.

| Not built | Why not |
| --- | --- |
| Deltas by key, so that a checkpoint reads no page of entries | It saves at most 0.025 cores, and only without any cache. The deltas would triple in size |
| Hashes of groups inside a page, as in the prototype | It saves about 0.025 cores, but every change would also write a hash, and shelves would be rewritten over twice as often |

Even both together would leave 0.19.

## Serving sync from checkpoints

All nodes must give the same manifest, or a newcomer can fetch from only one. Finding the cuts took a pass over the whole state.

| Option | Verdict |
| --- | --- |
| Cut at the edges of pages, as was planned | Pages depend on a node's history, so manifests would differ |
| Reuse the last snapshot's cuts | Growing ranges would outgrow a chunk |
| A new protocol that asks by key | Release 0.3 could not use it |
| **Each stub says how many bytes of proof it stands for** | Chosen. The cutter skips whole pages, and finds the old cuts exactly, in 2 s. Stubs grow by a sixth |

An offered checkpoint keeps only its open files. Keeping its deltas would have cost up to 112 MiB for each, since their arrays move as they grow.
It reads them again only while somebody fetches. Checkpoints can now wait their turn, or a busy node would have missed the shared height.

Two rules keep a node from jumping in vain. The gap that is worth a jump grows with the state. And after a jump, blocks have the link for as long as the download took.

The first full run fetched only 33 chunks a second. A server ordered five times the pages that a chunk needs, and hashed what its reader verifies anyway.
Without both, a chunk takes 2.2 ms in place of 4.2. The reader checks each chunk while it stores the last, in 4 ms.

On a mixed network under load, a wiped node of release 0.3 fetched a checkpoint from two new ones, and a wiped new node fetched that node's snapshot into pages. The audit found no violation.

## Mending one page

Peers have moved on by the time that a node has restarted, and the page that it needs is just the one that they have changed. But they still offer an earlier checkpoint.
The node has the page's deltas since then, apart from the page. So it applies its newest one, two, three and so on to the peer's entries, until the stub's hash fits.
That needs no new message and no trust. It fails for a page of stubs, whose numbers no peer knows, and for a page that has changed and been rewritten since. The node then rebuilds as before.

The first version hung on real processes and passed its unit test: it ran inside catching up, which gets no turn while the node has blocks of its own to replay.

## Faults at every step

The storage packages were already cut at every step, but a whole node met such faults only by chance. `pages_steps_test.go` in the simulator now strikes one validator of four
at each open, write, flush, truncation, rename and removal of its pages. It does so during checkpoints, the move from snapshots to pages, and a sync after a wipe.
The blow is a power cut that tears writes, a full disk or a failed flush, and another power cut follows it. The node must come back with every payment, and without rebuilding its pages.
One more test damages a page, which peers must replace without a whole sync. None of them found a fault in the node.

The first version struck the first change, then the second, and so on. Checkpoints differ in their number of changes, so one run never struck an open. Each kind is now counted by itself.

## Cold reads

What is in memory differs between nodes, so a rule can only count different keys. Charging them to a transaction would have failed some that succeed today.
So they fill the block instead, and only on a state of 128 MiB or more. Hints cannot be counted, since they change no result, so a block drops them beyond twice its limit.

At first a quick block handed its count on to the next in memory only, so a restarted node disagreed on when a block was full. Storing the count would have put every read into the state's root.
Each block now counts anew.

Chosen addresses cannot force tiny pages, because pages are cut from the leaves up. That needed no change.

## Why snapshots stay

There is one tree, but two ways to save it. A million accounts cost 3 ms a Zipf block in memory and 10 in pages, and 6 against 19 with uniform traffic.
Those 7 to 13 ms are 6 to 12% of a node, against a limit of 10. A snapshot is also the only copy that shares no file with the pages, and the only one that release 0.3 reads.
At 100 million it costs 15 GB a day.

## What came and went

About 1,700 lines came, besides tests, and no message. One marker came, `mending`, so that a node which cannot be mended does not try for ever.
One wait came: an export gives a checkpoint 10 s to begin, since a pin on the tree in use would keep several MB for each block.
The thresholds that came are the period of offers, how long requests can hold one, the gap that is worth a jump, and the limit on keys. The limit on a first state's size went.

## What is left

- A wiped node loads its first state, for about 50 s, before it asks for a newer one.
- Downloads reach a fifth of 1 Gbit/s. A server gives a quarter of its time, and counts its waits for the disk.
- A wiped node also runs old blocks while it downloads, which takes a share of a slow link.
- A standby's takeover waits for a checkpoint that is being written.
- A run of hours, with the deltas full and a snapshot being written.
