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

## Figures

150 validators, made-up blocks, a real disk with a warm cache, on a busy 32-core AMD EPYC virtual machine. The range
of four runs of `go test ./internal/blockstore -run '^$' -bench . -cpu 2`:

| | Idle | 2,000 payments |
| --- | --- | --- |
| On disk, a block | 10.3 KB | 494 KB |
| Append, with its flush | 0.5 to 0.8 ms | 1.2 to 2.1 ms |
| Open, with 511 blocks to check | 13 to 15 ms | 70 to 84 ms |
| Read a header; a whole block | 24 µs; 55 µs | 25 µs; 0.4 ms |
| Find: absent; present | 14 µs | 16 µs; 0.2 ms |

Listing a year's 61,593 files adds 0.17 s to a start. A day is 0.89 GB idle and 43 GB at full load. Nearly all of an
idle block is the attendance's signatures, which the header's hash covers, so only a change of the protocol can
shrink it. A provider whose stake changes in every block also stores a whole set with each.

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
