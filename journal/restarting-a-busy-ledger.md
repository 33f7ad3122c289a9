# Recent ids, and restarting a busy ledger

All figures are from an Intel Xeon (Emerald Rapids) virtual machine that other work kept busy.

## The problem

A ledger remembers each transaction's id for two minutes, under its state's root. At 150,000 tx/s that is 18 million ids of 33 bytes, beside 35 MB for a million balances.

| What the ids caused | Size at 150,000 tx/s, by arithmetic |
| --- | --- |
| The state held them, and the index a second copy, in slices that grew by copying | About 1.7 GB |
| A snapshot every 30 blocks wrote each four times | 21 MB a second, where the log writes 15 |
| Snapshots could be no more frequent, so a restart replayed up to 30 blocks and those that came as one was written | Over 4.5 million transactions |
| A snapshot of over 96 MiB moved the state into pages at the next start | From 15,000 tx/s on |

## What was built

**One copy in memory.** A large value of the state never changes, so the index names places in those very bytes. An id takes 33 bytes and a slot of about 14.

**A store on disk that writes each id once.** New ids sort after old ones. A **waypoint** appends the new ones to a file of their own, and saves the rest of the state whole. A ledger whose state has four million ids writes one after each million
transactions, and a snapshot only once in 120 turns, for its peers. A start puts the files together and compares the root with the block's. If anything fails, it deletes them and loads the snapshot. So the files have no checksum, and the simulator does not need to know them.

At 150,000 tx/s that writes about 5 MB a second of ids, 5 of balances and 5 of snapshots, and a restart replays at most about 1.3 million transactions.

**Ids make no state large.** The chunks that begin with them do not count towards the 96 MiB. A state that is in pages anyway already writes each id once, and now takes a checkpoint after each million transactions.

## Why the rules did not change

The plan was to take the ids out of the state under version 7, and keep only their hashes there.

| Option | Why not |
| --- | --- |
| Only hashes under the root | Whoever has a state still needs the ids to run its next block. Catching up, the audit, previews and an ended ledger's last state would each need a second download, of the same 600 MB. The gain over a waypoint is the 5 MB a second of snapshots |
| Make them again from the log at a start | Unpacking takes 0.7 µs a transaction on three cores, or 13 s for all. A node that came by a snapshot has no such blocks |
| Keep 16 bytes of each | `After` trusts an id. With 2^64 hashes a sender could make two transactions that share one, have the harmless one saved, and so release another's payment |
| Forget an id at its expiry | It halves them at the usual lifetime, and shortens what `After` promises |
| Move a busy ledger into pages | Sorting and merging the written keys took 3.6 µs a transaction among ten million accounts, and a restart begins with a cold cache |

So no root, proof or chunk has changed, and clients of 0.5.0 prove expiry as before.

## The wrong guess: the log cost more than the ids

With waypoints alone, a node that had nothing to replay still took 11.8 s to save a payment after a kill. A start [writes the open segment again](failed-flush.md) and then checks every byte, and that segment had 1.2 GB after 100 s. A full one has nearly 8 GB.

A **bookmark** now holds the segment's index as it was after some flush, with the last 32 bytes of the file by then. A start goes on from there, and treats what lies before as it does a sealed segment: damage is found when it is read.

- Each is written when the next is due, 16 MiB later. So the newest blocks are always checked, and a failed flush shares no page with what a bookmark covers.
- It needs no flush. Any older one is as true, and a torn one fails its checksum.
- None is written once a read has lost a block of the segment. That read may succeed after a restart, and a lone node has no other copy.
- One that fits no file is deleted at the start, lest the same blocks be written to a new file and not flushed.

An index inside the segment would need no second file. But finding it means following up to 20,000 heads through a file that is deliberately not cached.

## Replay

`BenchmarkFinalBlocks` in `internal/engine/execute`, with blocks of 150,000 on three cores:

| µs a transaction | Before | After | What changed |
| --- | --- | --- | --- |
| Reading a block from the log | 1.89 | 0.70 | Ids and addresses are hashed on all threads, and [without a stall](hashing-on-intel.md#the-library-stalls-too). The next block is also read while one runs |
| Running and saving a whole block | 4.01 | 3.28 | Parsing and packing go beside the worker |

## A whole restart

A lone validator on five cores ran 100,000 tx/s for 77 s, on a disk, and its node was killed. The old and the new ran side by side, once, and both had the faster replay.

| | Snapshots alone | Waypoints and a bookmark |
| --- | --- | --- |
| Blocks to replay | About 32 | About 5 |
| Until a payment is saved | 16.0 s | 5.2 s |
| Peak memory of the new process | 1,962 MiB | 1,267 MiB |

The kill fell just as both were writing a snapshot, which is the worst moment for the old. A restart under load, among peers, was not timed.

## What is left

- Only the newest segment has a bookmark. An older one that still has a gap is checked whole at each start.
- A wiped node downloads all recent ids with its snapshot, and that is now up to 120 turns old.
