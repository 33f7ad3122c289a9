# Writing each block once, and pruning below the horizon

## The problem

Rule C6 needs a block on a validator's disk before its proposal or prepare leaves. The vote journal held that copy, and the
block log wrote another once the block was final. `strace` on one validator, at 2,000 payments a second over a million accounts,
showed 21 GB a day going to the journal and 20 to the log. The journal also passed its 4 MiB every 17 blocks, and emptying it put a
truncation and a second flush in front of that prepare.

## The options

A block had three flushes: the prepare, the commit and the save. Any design had to keep to those. Only the last was built.

| Option | Why not |
| --- | --- |
| The block in the log, and its vote in the journal | Two files, so two flushes before the prepare |
| All votes in the log | Each commit carries a lock, 6.5 KB with 150 validators. An idle log would grow by two thirds, for good |
| The log points into journals that are never emptied | The same locks are kept, and the block stays unpacked: 286 KB and its results, against 230 |
| A file for each candidate, renamed when final | A flush of the folder for each block |
| **The block in the log, with the vote that brings it as a note** | Kept. The commit stays in the journal, and a start joins the two by position |

The final frame is a block of two parts, its certified header and the place of the candidate. So the index did not change, and
neither did any byte of a block that is not staged. The price is a second header and two more heads, about 500 bytes. That is 0.2% of
a loaded block but 5% of an idle one of 150 validators, so blocks under 16 KiB go the old way.

Packing follows the run, part by part, and each part's bytes are written at once with `sync_file_range` and no wait. The vote then waits
for the last part, the list of accounts and the fingerprints: under a third of the body in the test with ten parts.

**Candidates that never become final** stay as dead bytes. Cutting one off would need its rival to be durable first, which is another
flush. Each height takes one block's pieces and one candidate, and later rounds use the journal. A leader can thus waste two blocks of
room, but it could always fill a block, since it receives the fees.

**A candidate counts whole or not at all.** The first design kept a note whose block was damaged, since a vote that is remembered
seems safer than one that is not. But a torn write looks the same, and a restarted node signs again what it remembers. It would have
prepared a block that was on no disk.

**A failed flush** needed nothing new. Candidates lie in an open segment, which every start [writes again](failed-flush.md).

## What it gave

Four validators on one 32-core virtual machine, whose other load varied from 40 to 185 runnable threads. Each run traced one node for
104 s, before and after `a0d9905` in turn. The bytes and counts are solid; the times mostly show that other load.

| | Before | After |
| --- | --- | --- |
| Written to the journal, a day | 21.2; 21.4 GB | 0.01; 0.02 GB |
| Written to the log, a day | 20.1; 19.9 GB | 20.1; 20.1 GB |
| Flushes a block, loaded | 2.9; 2.9, with 0.06 truncations | 2.9; 2.8, with none |
| Flushes a block, idle | 3 | 3 |
| A flush of the log, median | 5.3; 4.8 ms | 2.8; 3.1 ms |
| A flush of the log, p99 | 35; 27 ms | 13; **133** ms, when the journal's tiny flushes took 106 too |
| Send to receipt, median | 663; 663 ms | 611; 619 ms |

A node that learns of a certificate before it has voted skips that flush, hence the counts under three. Two runs are too few to credit the
last row to this change.

**Snapshots are now the largest writer.** One of 41 MB fell in each run. At one every 90 blocks that is 39 GB a day, twice the log.
That is the price of replaying at most a second or two at a start, and was left alone.

## The tail of the save

| Suspect | Finding | Now |
| --- | --- | --- |
| A snapshot's flush | It sends 40 MB at once, and other flushes queue behind it. With 13 ledgers one comes every 7 s | It is written 512 KiB at a time |
| Deleting the old snapshot | 16 ms at the median, on the engine's own goroutine | A chore |
| Pruning | It read 512 headers and made three flushes for each segment, on that goroutine too | A chore |
| Sealing, and the next file | Three more flushes, but in one block of 512: too rare for p99 | After the receipts |
| Packing and writing the block | In the save | Before it; the save writes the certificate |
| Reserving room | 0.2 ms at the median, in one block of nine | Unchanged |

For the first row, a program flushed 8 KiB every few milliseconds while 40 MB were written beside it. The table has the worst flush of each
trial, as the median of 15, in two runs. This disk takes about 1 GB a second. By arithmetic, one of 250 MB would wait 160 ms in the middle column.

| No snapshot | Flushed at its end | Written 512 KiB at a time |
| --- | --- | --- |
| 8.1; 8.4 ms | 16.8; 19.2 ms | 8.3; 9.3 ms |

None of this was measured on separate machines, where the tail of 50 ms was first seen.

## Packing

The aim was 1 µs a transaction for packing and unpacking together. `BenchmarkPacking` gives 0.66 to 0.81 and 0.82 to 0.98 on the busy
machine, so **it is missed**. SHA-256, for senders' addresses and for ids, is a quarter of the sum, and the profile has no other peak.
Comparing the first eight words in place of hashing them took packing from 890, 816 and 750 ns to 811, 703 and 734. A validator that keeps up
packs each block once and never unpacks it.

## Pruning below the horizon

`keep_blocks` used to stop at the provider's horizon, which is 5.5 TB for 13 loaded ledgers over 21 days. What reads that far back? Evidence needs
a certified header as its anchor. A relay bisects over certified headers when a packet is too long. A client or a new node bisects over
headers and sets. [Old receipts](liable-sets.md) need bare headers, which were already kept. None reads a body. The sizes are arithmetic.

| Kept from that span | 40 equal validators | 150 equal | |
| --- | --- | --- | --- |
| Whole blocks | 5.5 TB | 5.7 TB | |
| Every second certificate, and those where a log or a set changes | 29 GB | 90 GB | An anchor may be the block before. But relays, both clients and catch-up would have to bisect around gaps |
| **Every certificate, cut to the largest validators** | 52 GB | **165 GB** | No reader changes |

A block's own certificate holds whoever was quickest. Its child's attendance holds nearly everyone, so the smallest quorum is taken from there.
With uneven stake that is the gain: if 27 of 150 hold two thirds, it is 52 GB. With 150 equal stakes nothing can be cut, and 100 GB is missed.
The middle row would be the next step.

Certificates are not fetched from peers. A pruning node that starts from a snapshot used to fetch whole blocks back to the horizon, and now gets only
their headers. A network that wipes every node within one unbonding period therefore needs one that keeps everything.

**A full disk** had three more traps. The supervisor wrote its control file, and gave up, before a node could prune. A node pruned only after
a block, so one with nothing to replay died on its first write. And a start failed if a whole segment had no room for its index.

## What the tests found

The simulator had no check of C6's block: a lost one showed only if every holder lost it. Each restart now compares the disk with the votes
that the node has sent. Three new bugs are planted: a candidate that is not flushed, a note that is not recalled, and a certificate put on
another candidate. All fall within the first nine seeds. The script for this fast path fails if nothing is written ahead, or if the journal gets the block.

Cutting the power at every operation found an old fault. A block and its new set share a write, and a crash could spare the block alone. The
node then counted a block that it could not serve, and would not vote at its height. Such a block is now dropped.

## The writes of one block in release 0.4.0

A validator must have a block on its disk before its proposal or prepare leaves, so that a locked block survives a
power cut everywhere. It writes the block straight to the log, and adds the certificate later.

| When | What is written | Where | Flush |
| --- | --- | --- | --- |
| As each part of the block is run | Its packed transactions and results, from 16 KiB at a time | Segment | None; Linux is told to start writing |
| Before the proposal or prepare leaves | The rest of the block, and that vote | Segment, and the signer's record | One each, at the same time |
| Before the commit leaves | That vote and its lock | The signer's record | One |
| Before receipts leave | The certified header | Segment | One |

Readers see nothing of a block until the last step. A follower takes only the first step and the last. A block that never becomes final stays in its
segment as dead bytes, at most two such blocks for each height.

Three kinds of block are written twice, first to `voted` and then to the log once final: a block under 16 KiB, a second block at
the same height, and one that the node has not run in that round.

Sealing a segment comes after the receipts. A snapshot goes to the disk 512 KiB at a time, so no block's flush waits behind all of it.
At 2,000 payments a second over a million accounts, a node writes about 30 GB of snapshots a day, besides its log.

A segment is deleted only once that file is flushed. On a full disk the file is written over `pruned.reserve`, and the segment's own
file becomes the next reserve. A node makes its reserve when it seals a segment. One that has none yet stops until you free a few MB.
