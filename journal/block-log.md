# The block log

## The problem

A receipt waits for its block's flush. A node must start quickly after years of blocks, find a transaction by its
id, take old blocks in falling order after a snapshot, and mend damage from its peers. The simulator runs the same
code, so it may have no goroutine or clock.

## Choices

**Plain files.** Appending and flushing 300 KB had been measured at 0.3 ms, against 1.2 in Pebble, and 2,000 random
index keys a block at 7 to 12 ms more. A Pebble block store was not built.

**A file for each 512 heights, in any order.** One log in order of arrival would scatter a range of heights over
many files once blocks come from below, and then no file could be pruned. With fixed ranges, an append, a backfill
and a repair are the same write, and a file's name says whether it is whole. 512 weighs the bytes that a start
checks against the names that it lists.

**No index of transactions.** An id holds its expiry, which leaves about 120 blocks to search. Each has 4 sorted
bytes a transaction, apart from its body. With 2 bytes, a search of 240,000 transactions would expect almost four
false matches, each a read of a block's results.

**Two heads for each frame.** To keep the blocks after a damaged length, a scan must find the next frame. Searching
for a magic number is unsafe: a transaction can hold a frame with a good checksum, and a torn write would expose it
as a final block. A second head costs 24 bytes. If both are lost, the rest of that open file is fetched again.

**Borrowed signatures.** With 150 validators an idle block has 150 signatures in its body, and 101 of them are in
its parent's certificate. Storing them once saves 6.2 KB of what would be 16.5. The price is that damage to a header
also costs its child's body.

## Figures of version 1

150 validators, made-up blocks, a real disk with a warm cache, on a busy 32-core AMD EPYC virtual machine. The range
of four runs of `go test ./internal/storage/blockstore -run '^$' -bench . -cpu 2`:

| | Idle | 2,000 payments |
| --- | --- | --- |
| On disk, a block | 10.3 KB | 494 KB |
| Append, with its flush | 0.5 to 0.8 ms | 1.2 to 2.1 ms |
| Open, with 511 blocks to check | 13 to 15 ms | 70 to 84 ms |
| Read a header; a whole block | 24 µs; 55 µs | 25 µs; 0.4 ms |
| Find: absent; present | 14 µs | 16 µs; 0.2 ms |

Listing a year's 61,593 files adds 0.17 s to a start. A day is 0.89 GB idle and 43 GB at full load. Nearly all of an
idle block is the attendance's signatures, which the header's hash covers, so only a change of the protocol can
shrink it. A ledger whose stake changed in every block also stored a whole set with each.

## What the tests found

Cutting or damaging each single byte passed at once. Every bug needed several damaged places.

- A lost validator set ended a read before it reached the block's own damage, so one repair was not enough. Reading
  the set last only turned that around. A read now checks every part, whatever fails.
- When the last block was lost while the store was open, it had no successor to give its hash, and the store reported
  no gap at all, not even those below. It now remembers that hash.
- A repair appended behind a frame that had lost both heads, where the next start could not reach it. A repair now
  writes those heads again.
- A block that was stored again relied on a set in the same file that nobody had read since the damage. The first fix
  guessed from recent failures, and the fuzzer broke it within five seconds. A repair now reads the set.

Seven bugs were planted in a copy: no flush on append, at the start or in the journal; gaps ignored by a search; the
second head ignored; a damaged lender accepted; a torn tail left in place. The last passed unnoticed, so the test with
a frame inside a transaction was extended, and now catches it.

## Version 2: half the bytes

A block of 2,000 payments took 467 KB: 286 of body, 170 of results and 8 of fingerprints. The results said almost
nothing new. Their ids are hashes of the transactions, their senders hashes of the keys, and their recipients stand in
the operations. Signatures, which nothing shrinks, are 128 KB.

The options ran on a devnet's blocks, from `harbor-lab load` at 2,000 tx/s over a million accounts, on the same busy machine.

| | On disk | More CPU an append |
| --- | --- | --- |
| Version 1 | 467 KB | |
| S2 over body and results (klauspost/compress v1.20.1) | 343 KB | 0.5 ms, to compress |
| Zstandard at its fastest | 313 KB | 1.9 ms, to compress |
| Packed, checking every id by its hash | 230 KB | 0.9 ms |
| **Packed, checking the first id and every expiry** | **230 KB** | **0.6 ms**, on 0.5 |

A compressor cannot see that an id is a hash. Two more were not built. Storing no results would need the old state to
run a block again. Keeping the ids would cost about 45 KB to save a third of a read.

Trusting the other ids is safe since a stored block's results come from this node's execution, or are under a
certificate. Whatever the packer cannot take apart is stored plain, so it need not know a later format of transactions.

| A block | Version 1 | Version 2 |
| --- | --- | --- |
| 2,000 of the payments mix; items; lending | 467; 519; 534 KB | 230; 275; 220 KB |
| 150 validators, idle | 10.2 KB | 10.2 KB |
| 150 validators, a consumer with a packet and new powers | 28.0 KB | 16.8 KB |
| 150 validators, the provider with 50 transactions and new powers | 33.4 KB | 16.7 KB |
| Reading the results of 2,000 payments; the whole block | 0.1; 0.2 ms | 1.0 ms for both |

Part of the gain is from accounts that recur within a block. If none did, 2,000 payments would take about 290 KB, by
arithmetic. The idle block stays, since 9.6 KB of it is 150 signatures that are each stored once.

**Sets.** A set of 150 is 11.4 KB, and every consumer stored it again too whenever stake moved. A change refers to a
whole set, never to another change, so a read takes two parts. Damage to that set can cost its whole segment, as it
always could where stake stood still. The writer reads the base back before each change: with a remembered one, a repair
would rest on the same damaged bytes for ever.

**A wrong guess.** `events --account` was expected to get faster, since a packed block lists its accounts. That helps only
the API's stream. The command proves that nothing was left out, so it fetches all results, and it became half slower:
625 ms against 404 for 390,000 events. Unpacking has no hot spot to remove; hashing is a third. But node and client took
turns, so the node now reads the next page while the client verifies. Medians of two rounds on the same blocks:

| | Version 1 | Version 2 |
| --- | --- | --- |
| `events --account`, with no event; with some in most blocks | 422, 355; 602, 556 ms | 330, 311; 505, 491 ms |
| `tx show` | 21, 17 ms | 16, 17 ms |
| `harbor-lab audit` | 8.0, 7.6 s | 7.8, 7.7 s |

The node still spends 0.9 ms more on each old block that it serves or replays. It keeps the last four that it unpacked,
since a client that comes late asks for thousands of receipts from one block.

## Does memory grow with the log?

An hour at 2,000 tx/s had taken a node from 238 to 276 MiB. Two runs of a million accounts at that rate took a heap
profile every minute, after a collection.

| Run | Live heap | Resident |
| --- | --- | --- |
| 50 ms blocks, version 1: 21,000 blocks, as many as six hours have | 135.7 MiB at minute 3, 136.4 at 17 | 183 to 205 MiB, with no trend |
| One-second blocks, before a stall of 8 s at minute 10 | 138 to 144 MiB | 177 to 199 MiB |
| The same node in the six minutes after it | 146 to 147 MiB | 198 to 219 MiB |

The suspects were wrong: the store's indexes stop at 16, and its other caches are arrays. Resident memory swings by 20 MiB
with the collector. A stall leaves a step, because the pool's and the watchers' maps, the write buffers and the state's
pages keep their largest size, and `GOGC=50` adds half again. Each has a limit. That hour had two overloads, which fits,
though it was not profiled.

Two things do follow the number of blocks, by arithmetic. The list of segments takes about 4 MB for each year that is
not pruned. The provider's state holds its history back to the horizon, so it grows for one `unbonding_period`: 15 bytes a block,
and with 150 validators 0.5 to 1.8 KB more for each block that moves stake. Over 21 days that is 27 MB, and 0.9 to 3 GB if every
block does. The state root covers it, so only new rules could shrink it.

## Recovery, case by case

| What happened | What the node does |
| --- | --- |
| A crash tore the last write | It keeps every whole block and journal record before it, and cuts the rest |
| A crash tore a block that was being voted for | It drops the block. The vote never left the node, though its signer may remember it |
| A long stall's `voted` has no room for its shorter copy, `voted.new` | It deletes the copy, and votes on in the old file |
| A flushed byte of an `.open` segment is damaged | The start finds it. That block is fetched again, and later ones are kept |
| A byte of a `.sealed` segment is damaged | The first read of that part finds it, and answers that the block is absent. It is fetched again |
| A validator set is damaged | Each block of that segment that depends on the set is fetched again when it is read |
| A sealed segment's index is damaged, or on a bad sector | It scans the file instead, and fetches what it cannot read |
| A sealed segment has a bad sector | It fetches those blocks into a copy, and keeps the file until that is whole |
| An `.open` segment or `voted` has a bad sector | A write may find it, and stop the node. The next start [sets the file aside](../docs/storage.md#bad-sectors) |
| A read of a pruned segment fails | It keeps the file until that reads whole, or until peers have sent its headers and the horizon has passed them |
| A segment is cut short or deleted | It fetches the missing blocks again, the newest first |
| Both heads of a frame in an `.open` segment are lost | The file is read up to there, as if the disk were older, and the rest is fetched again |
| A snapshot is damaged | It falls back on the older one, then on the first state or a peer's snapshot |
| A snapshot cannot be read | The same, but it keeps the file |
| A snapshot is of a later format or later rules | It stops with the cause, and deletes nothing |
| `voted` is damaged | It keeps the blocks before the damage. Its [signer](../docs/consensus.md#the-signer) still remembers its votes and its lock |
| A file of the account index is damaged | The start, a search or a merge finds it. The node logs the file's name and indexes that file's blocks again. A file has at most about 3.5 GB. A search that finds it fails as `unavailable` and names the file |
| The disk is full | It stops with the cause. Free some space, or [turn pruning on](../docs/storage.md#pruning), and start it again |
| A flush fails | It stops with the cause. The next start writes the `.open` segments and the journals again before it believes them. A snapshot whose flush failed is deleted |

After a failed flush, Linux keeps serving the lost pages from memory and never writes them. A node cannot tell that
this has happened, so every start writes those files again, in place: at most 512 blocks for each open segment.
If a start then fails with `input/output error`, unmount and mount the file system, or replace the disk.
