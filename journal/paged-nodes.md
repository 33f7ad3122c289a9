# A hundred million accounts on real nodes

## The problem

[A state in pages](paged-state.md) worked within one process, but no ledger of that size could be started. A wiped node would have run up to 19,200 blocks
after its snapshot. One damaged page rebuilt them all. A block of cold reads could take a minute. Launch, export and the audit held the whole state in memory.

## The aims, and where each stands

These runs had four validators on a virtual machine with 32 AMD EPYC cores (Zen 3), beside two or more other networks. A figure is the worst node's.
Most are from before the limits of memory moved, as told below. A second run afterwards gave the same p99, and the higher count of cores.

| Aim at 100 million accounts | Figure | |
| --- | --- | --- |
| p99 within 5% of a million accounts' | 1,047 to 1,055 ms in four spans, against 1,039 | Met |
| 768 MiB | 367 at first, and 657 at 10,000 tx/s. A lone validator with its deltas about full peaked at 696 under uniform 10,000 tx/s, and at 640 under 2,000 Zipf afterwards | Met |
| 1 GiB while it syncs or exports | 660 for a wiped node that ran blocks, and 320 early in an export | Met. A later download peaked at 673, and its servers at 754 |
| 0.15 cores | 0.23 to 0.29, and 0.18 to 0.19 on a Zen 5 | **Missed** |
| 50 GB of state a day | 38 in the benchmark, about 43 at the device, and 7 for snapshots | At the limit. No real node ran long enough |
| Signing 5 s after a kill | 3.6 s | Met |
| Signing 3 minutes after a wipe | 153 s after running 645 blocks, and 66 s after 324. [A whole download](#whole-downloads) took 186 s at best | **Missed** when it downloads |
| 10,000 tx/s within a p99 of 2 s | 1,183 ms for 180 s, with all saved | Met |
| A million accounts at most 10% dearer than 0.3 | Three runs in turn: a mean of 0.1004 cores before and 0.1007 now, and 180 MiB against 188 | Met |

| | 1 million | 10 million | 100 million |
| --- | --- | --- | --- |
| Making the first state | 16 s, 420 MiB | 56 s, 877 MiB | 248 s, 839 MiB |
| First start, s | 0.8 | 5.7 | 50 |
| Zipf: p99, ms | 1,039 | 1,151 | 1,055 |
| Zipf: cores | 0.11 | 0.19 | 0.25 |
| Zipf: GB a day with the log, in the first minutes | 22 | 32 | 40 |
| Uniform: p99, ms | 1,047 | 1,087 | 1,159 |
| Uniform: cores | 0.13 | 0.39 | 0.60 |
| Uniform: MiB | 220 | 313 | 465 |
| Uniform: GB a day with the log, over 40 s | 120, with a snapshot | 64 | 73 |
| A damaged page, until signing, s | | 8 | 40 |
| A wipe, until signing, s | 4.4 | 23 | 153 |
| A node's folder at the end, MiB | 110 | 407 | 3,308 |

An audit at 100 million took 382 s and 380 MiB and found no violation, while the nodes peaked at 394 MiB.

On five busy cores at 10 million, a launch from an export saved its first payment after 59 s, and one from CSV files after 81 s with 392 MiB.
A takeover took 78 s after an export of 77 s, and no command passed 174 MiB. Both were [later run at 100 million](#a-launch-and-a-takeover).

With 3.5 million accounts, a wiped new node fetched the state from three of release 0.3, and a wiped node of 0.3 fetched a checkpoint from new ones.

### What those runs changed

| Found | Change | By itself |
| --- | --- | --- |
| Once the deltas filled, 16,000 blocks wrote 661 KB each, or 72 GB a day with snapshots. The estimate had been 42 | The deltas have 144 MiB in place of 112, and the cache 192 in place of 224. Snapshots are half as frequent | 438 KB over 24,000 blocks. That run also opened 200 accounts a block, as the load does, and not 400. The smaller cache costs 5% more processor time |
| A server took 1.5 ms of processor time for a chunk, but rested as if its waits were work too. Three gave 120 chunks a second | A chunk counts for at most 2 ms | With answers of 8 ms, a test's server gives 111 a second in place of 32 |
| After 10 s a wiped node ran old blocks beside its download | Chunks have the link for as long as the state takes at 200 Mbit/s. A jump is worth 550 turns, not 1,100 | Not timed |
| Hashing was 22 of the 35 s of an import, on one thread | Pages are hashed on several threads, about 90 at a time | No gain shown: 50 s for four nodes at once, against 50 to 66 |
| Admission hashed a page for each cold sender | It checks only the checksum. The block still checks the hash | At most 0.007 cores by the profile, which is within the noise |
| At 10 Mbit/s and 10 million accounts, blocks overtook the download. The node then began the next snapshot, which starved them again | Blocks that overtake a download keep the link for as long again | Still behind after 400 s before, and signing after 311 s now |

On a Zen 5, a profile of 0.167 cores had 0.041 in loading pages, 0.022 in checkpoints, 0.017 in admission's reads and 0.013 in hashing paths.
The kernel's reads were over 0.026 of that. Hashing a page without building a trie might save 0.007, and SHA-256 in sixteen lanes 0.009 with AVX-512.
Both together would still miss 0.15, so neither was built.

A page cannot be mended before peers offer their first checkpoint, at turn 263. The node then rebuilt all its pages, and signed after 144 s.

## Whole downloads

These runs had 100 million accounts and 2,000 tx/s of Zipf traffic. Four validators and the load shared four cores of an AMD EPYC (Zen 4).
Their pages were on one disk, and kept out of the system's cache. Hundreds of other nodes used that disk too. The times are in seconds.

| Link | Loading the first state | Download | Blocks since | Until it signs | Its peak, MiB | Its servers' peak |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | 58 | 100 | 28 | 186 | 466 | 668 |
| 1 Gbit/s, with the disk busy for a minute | 56 | 162 | 23 | 241 | 519 | 615 |
| 1 Gbit/s, with the disk busy for three | 58 | 151 | 227 | 437 | 673 | 669 |
| 100 Mbit/s, with the disk busy twice | 145 | 229 in vain, then 374 | 125 | 873 | 581 | 754 |

**The aim of 180 s is missed.** Nearly a third of the best run goes on a first state that the node then throws away. The engine cannot start without a state, so curing that is no small change.
The download ran at 120 to 170 chunks a second, which fills a third of 1 Gbit/s, since the reader checks and stores them in turn. It fills 100 Mbit/s, at 45 a second.

While the disk was busy, the rate fell to four chunks a second. Two such spells each lasted about a minute, so the minute after which a question lapses was suspected first.
But in a third the node's threads were seen waiting in the kernel's throttle for writes.

### A pause threw the download away

At 100 Mbit/s the disk held the engine for 28 s. A download that stands still for 5 s counts as its sources' fault, so the node dropped their offers, turned to a newer checkpoint, and lost 64% of the state.

Each source of a large state now has a second try, and among offers of equal weight the node prefers the one that it has begun. That needs no new timer.
`TestAPauseDoesNotCostHalfOfALargeState` fails without either half. A real node, with no load, then kept its download through a freeze of 30 s and a dead link of 20 s. The run at 100 Mbit/s was not repeated.

| Not built | Why not |
| --- | --- |
| A wait that grows with the chunks held | A source that trickles could hold a download for days |
| Preferring the begun checkpoint whatever its weight | One faulty validator could keep the turn by linking again |

### With release 0.3.0

With 3.5 million accounts and 100 tx/s, a wiped node of release 0.3.0 fetched a checkpoint that only new nodes had, and signed after 6 s. A wiped new node whose only peers ran 0.3.0 signed after 8 s.
All 46,000 payments were saved, and the audit found no violation.

## A launch and a takeover

These had 100 million accounts, on the same four cores while they were busy. All their files were in memory, so the times leave out the disk.

| | A takeover, by one validator | A launch from a copy, by four |
| --- | --- | --- |
| `consumer export` | 268 s, 222 MiB | |
| `consumer launch` | 246 s, 200 MiB | 174 s, 166 MiB |
| `consumer approve` | 182 s, 170 MiB | 122 s until three had approved side by side |
| From the launch to the first payment | 478 s | About 545 s, without the break below |

The launch was stopped when its files reached 29 GB, which was all its room. Validators fetch the state from each other while approvers still upload it, so each can hold several copies.
Three were started again and saved a payment 70 s later. The fourth then fetched the state from them in a minute. A takeover by four needs about 90 GB, and was not run.

In another run, a node under 2,000 tx/s peaked at 498 MiB while it served an export, which took 243 s. It had just restarted, and its files were in memory.
Two of its peers had by then run for an hour, and peaked at 717 MiB.

The sections below give the earlier runs, and the design.

## The first runs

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

**These runs missed the aim of 3 minutes after a wipe.** On a ledger of 270 blocks a wiped node signed after 97 s, with a peak of 593 MiB, but only because it ran those blocks.
A second run was built to jump sooner and to run no block meanwhile. It loaded its first state for 50 s, and then fetched 85 chunks a second. The run ended at 71%.
The whole download would have taken 150 s, and the blocks since about 40 more. The link was a fifth full, because servers rested for their waits.

A slow link was tried at a smaller scale, with the same change and ten blocks a second. 3.3 million accounts crossed 10 Mbit/s in 116 s, which is four periods of offers,
and the node signed after 184 s. A hundred million on 100 Mbit/s were tried later, as told above.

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
At 100 million it costs 7 GB a day.

## What came and went

About 1,700 lines came, besides tests, and no message. One marker came, `mending`, so that a node which cannot be mended does not try for ever.
One wait came: an export gives a checkpoint 10 s to begin, since a pin on the tree in use would keep several MB for each block.
The thresholds that came are the period of offers, how long requests can hold one, the gap that is worth a jump, and the limit on keys. The limit on a first state's size went.

## What is left

- A wiped node loads its first state, for about 50 s, before it asks for a newer one.
- A takeover of 100 million accounts by several validators.
- The engine waits while a download writes to the disk.
- A reader hashes each entry twice, once in its chunk and once in its page.
- A node with `--index` copies the first state into temporary pages at each start.
- A standby's takeover waits for a checkpoint that is being written.
- A run of hours, with the deltas full and a snapshot being written.
