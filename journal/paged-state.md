# A state in pages

What this left to do is taken up in [a hundred million accounts on real nodes](paged-nodes.md).

## The problem

A node held its state in memory and saved it whole. With 50 million accounts it took 5.8 GiB and wrote 1.2 TB of snapshots a day.
The aim is 100 million accounts in 768 MiB, with the same roots, proofs and chunks, while a node with a million costs at most 10% more.

## The roofline

A block of 2,000 payments changes 4,000 balances. Among 100 million, with Zipf traffic, about 1,300 of them have not been used lately.

| For each such balance | The least possible | This design |
| --- | --- | --- |
| Reads | 1 | 2: one for the block, and one for the checkpoint |
| Hashes, at about 45 ns | 17, if every hash is stored | About 210: a page of 95 entries, and then the path |
| Memory until it is saved | 31 bytes | About 700: seven branches and seven stubs |

A read that misses the system's cache cost about 25 µs of kernel time on this virtual machine. So one read each is already 33 ms a block,
and two with the hashes are 77. Reads matter more than hashes.

## The options

A prototype had compared these, in µs of processor time an update with Zipf traffic, on a shared Intel machine.

| | 1 million | 10 million | 100 million | MiB at the largest size |
| --- | --- | --- | --- | --- |
| The trie in memory | 1.8 | 2.3 | 3.5 | 9,130 |
| The prototype: pages, each with a sorted patch in memory | 5.5 | 12 | 19 | 577 |
| Entries in Pebble | 22 | 33 | 57 | 508 |
| Entries in bbolt | | 33 | | 92 |
| IAVL | | 604 | | 836 |

The prototype is three times as dear for a small state, so porting it meant keeping two trees. Two more options were turned down on paper.
Writing each changed page whole takes over 200 GB a day. Pages that are always whole subtrees let chosen addresses keep half of their entries in memory.

## The design

**The trie is the cache.** A leaf may be a stub, which stands for a subtree on disk. A state without stubs runs the code that it always ran.

- To load a key, a draft reads the stub's page, checks it against the stub's hash, and keeps only the path to the key. The whole page would take 8 KB.
- Loading and evicting are changes of a draft that leave the root as it was. So no committed node changes, readers need no lock, and a discard undoes both.
- Each branch notes when it was made, in two bytes that were padding. A subtree that is older than the last checkpoint is on disk. A clock's hand folds such subtrees into stubs, and spares the stubs of whole pages while it can.
- Readers on other goroutines open pages for themselves and keep nothing.

**Pages are cut from the leaves up.** A subtree of under a quarter of a page shares the page above it. So neither sequential keys nor combs of chosen addresses make
a tiny or a huge page. A page that shrinks to an eighth goes back into its parent. A long value has a page of its own.

**A checkpoint appends the bytes that changed,** about 11 for a balance and 40 for its page's hash. These deltas also stay in memory, so a page is one read.
When they pass 128 MiB, the files with the most deltas for their size and age are written afresh. Pages of hashes change far more often, and so have files of their own.

**A failed read panics, and is remembered.** `Get` has no error to return, and an application can recover from any panic. So the draft or version
panics again at each later use, and gives no root or proof. Even its release panics unless the owner has asked for the error.

**Snapshots stay, but are rare.** Sync is unchanged for whoever serves it, and a snapshot is a second copy that shares no file with the pages.
Small states stay on snapshots alone, since they then cost what they did and release 0.3 can still use their folders fully.

This added about 2,800 lines, and no timer or message. It added one marker, `doubted`, without which a node would stop at the same damaged page after every start.
Its thresholds are the size from which a state is large, the two budgets of memory, and the period of snapshots. None replaces an older one, since nothing bounded the state's memory before.

### Drafts of drafts

`Draft.Draft` hashes a draft and seals it, and starts a child from its root. The child shares all its nodes, and copies paths as any draft does. To read a key, it looks in its own
table of changes, then in each ancestor's, then in the tree's index, and last on disk. Commits go in order: a child outlives its parent's commit, and only then may commit.
Discarding a draft discards all that were built on it. A draft evicts just before it is sealed or committed, and a sealed one reads pages without loading them.

## Measured

These are single runs on four cores of a heavily shared AMD EPYC virtual machine. Times are upper bounds, and only side-by-side ones compare.

A million accounts in memory cost what they did. These are medians of three, with both builds running at once.

| | Before | After |
| --- | --- | --- |
| A uniform block, ms | 6.7 | 6.3 |
| A Zipf block, ms | 3.1 | 3.0 |
| A proof, µs | 13.1 | 12.9 |

`BenchmarkOnDisk` changes 4,000 balances and adds 400 in each block, without a pause. It drops the files from the system's cache at each checkpoint. Figures are for a run's second half.

    go test ./internal/storage/state -run '^$' -bench OnDisk/zipf -benchtime 400x -millions 100

| Million accounts | Traffic | Blocks | Processor, ms a block | Median block, ms | Reads a block | KB written a block | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Zipf | 480 | 10 | 5.7 | 117 | 223 | 288 |
| 1 | Uniform | 480 | 19 | 10 | 108 | 207 | 428 |
| 10 | Zipf | 600 | 58 | 51 | 1,865 | 73 | 484 |
| 10 | Uniform | 400 | 167 | 126 | 6,964 | 189 | 512 |
| 100 | Uniform | 400 | 643 | 293 | 10,175 | 522 | 592 |
| 100 | Zipf | 400 | 194 | 79 | 3,207 | 101 | 596 |
| 100 | Zipf | 5,000 | 238 | 118 | 3,287 | 322 | 797 |

Only the run of 5,000 blocks filled the deltas' budget, and it shared its cores with other work. Its writes come to 28 GB a day, and snapshots would add 15.
**Its 797 MiB are the state alone, so the aim of 768 for a whole node is missed.** Without pauses between blocks, its cache stood at 314 MiB and not 256.

Importing 100 million took 24 s and 64 MiB, and made 3.2 GB of files. Opening them took 0.1 s, and 1.3 s after the long run.

Real node processes ran with a million accounts in use. A temporary patch added idle ones, so **their traffic is kinder than Zipf over all accounts**, and the system's cache was on.

| One validator, 90 million accounts, 2,000 tx/s for 90 s | |
| --- | --- |
| Loading the first state | 59 s of processor time, 95 MiB |
| p99 | 1,031 ms |
| Cores, in the last 60 s | 0.15 |
| Memory at the end, with the cache still filling | 306 MiB |
| Signing again after a kill | 1.2 s |

Four validators with 3.3 million accounts took 1,000 tx/s for 170 s. One was killed, had a MiB of its pages overwritten, was wiped, and was killed again.
It signed 7 s after the wipe. All 170,000 payments were saved, and the audit found no violation.

### Each change by itself

| Change | Before | After | |
| --- | --- | --- | --- |
| A checkpoint takes each page's hash from the trie; processor ms a block at 12 million | 97 | 67 | Kept, but no gain showed at 100 million, where reads dominate |
| A checkpoint at an eighth of the cache in place of a quarter, with the change above; peak MiB at 100 million | 766 | 596 | Kept. The second run was also a third shorter |
| No reading ahead in the files; processor ms a block at 100 million | 194 | 189 | Dropped. At 12 million it was worse, 96 against 67 |

## Checks

Random histories compare a tree on disk with one in memory, byte for byte, with pages as small as two entries and a cache of nothing. The power is cut at every step of a checkpoint,
an import and a node's move to pages. Nine bugs were planted once, and each was caught: evicting what is unsaved, no check of a page's hash, either flush left out,
deleting after a doubtful rename, closing files under a pin, forgetting written keys, forgetting a failed read, and tiny pages.

## Wrong guesses

**That hashing whole pages would be the main cost.** It is about a seventh. The kernel's reads, and waking threads for them, are nearly half.

**That a node which cannot write its pages should stop.** It had run in memory a moment before, and a stop also kept it from pruning. On a full disk it now stays in memory.

## What is left

The aims of 768 MiB and 0.15 cores with traffic over all accounts, and of 3 minutes after a wipe, are missed. In order:

1. **Cheaper reads.** Submit each batch with `io_submit` and `O_DIRECT`, which took the prototype from 56 µs an update to 35. Make deltas by key, so that a checkpoint reads nothing. Batch admission's reads too. Take the cache and the deltas out of Go's heap, whose headroom adds a quarter to both.
2. **Charge for cold reads** under new rules, as work for each distinct key. Until then a block of reads without hints can take a minute and overfill the cache.
3. **Serve sync from checkpoints.** At 100 million, a wiped node may have to run 19,200 blocks after its snapshot. `Checkpoint.Saved` already holds a checkpoint's files at no cost. But today's manifest needs a pass over the whole state, so a new one should cut at page boundaries.
4. **Repair one page from peers,** as the proof of its span, in place of rebuilding all of them. Today a scrape of the metrics that meets the damage first ends the process with a panic, and not with a message. Snapshots can then go, and small states can use checkpoints too.
5. **Stream the rest:** making a first state, export, takeover, the audit and `--index`. `Importer` and `Spans` are the two ends. Then lift the limits on first states and on `devnet up --accounts`, and measure real nodes with traffic over all accounts.
