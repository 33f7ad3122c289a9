# A flat state

## The problem

With a million accounts, reading, changing and hashing the state was the largest part of running a block.
Every read walked about 22 branches, once to fetch them and once to use them, and every write copied its path
at once. The aim was a block 2.5 times as fast as at `5d3b21d`, with the same roots and proofs.

A prototype had shown about three times, from a hash index, parent pointers, changes in place and SHA-256 in
assembly. It could not undo a block, and nobody could read it while it changed. A node needs both all the time:
every block is speculative, and admission, queries and snapshots read the final state meanwhile.

## The design

| Option | For | Against |
| --- | --- | --- |
| In place, with an undo log | Two neighbouring cache lines a branch | Readers must take a lock and look through the logs of later blocks. A second draft needs another mechanism. 80 bytes a branch |
| Copied paths, with parent pointers | No walk down | Each copy must rewrite its other child's pointer, and a discard must put that back |
| **Copied paths, made in batches** | No committed node changes, so readers, proofs, snapshots and rollback stay as they were. 44 bytes a branch | Four cache lines a branch |

The first two were turned down on paper, and were not built. In the third:

- The writer has an index from a key's hash to its committed leaf. A read is two misses, which `Touching` hints
  overlap. The index takes 11 to 16 bytes an entry. Other goroutines walk the trie as before.
- A draft keeps its changes in a table of its own. Only `Seek` and `Root` touch its trie.
- `Root` takes all new leaves down together, parting them at each branch, so it loads a branch once however many
  keys lie below. It hashes on the way back, up to 128 branches at a time.
- A branch is the draft's own only while its hash is stale. So `Commit` has no marks to clear, and it leaves the
  index to the next draft: 0.03 ms where it took 1.5.

## The roofline

4,000 keys among a million change about 36,000 branches and need about 42,000 hashes. In tight loops on a shared
AMD EPYC virtual machine, a random load took 6 to 11 ns and a random store 3 to 5. A branch's hash took 160 ns from
the library and 68 ns in pairs. Two loads, two stores and the hash make about 100 ns, or **4 ms a block**.

## Steps

Times are ms for that block (`BenchmarkBlock/uniform` in `internal/storage/state`), on one core. The machine's speed
varied twofold, so compare only within a row, whose two sides ran at the same time. Each is a single run.

| Change | Before | After |
| --- | --- | --- |
| Index, table of changes, one descent for each key, hashes in pairs; against the old tree | 28.1 | 18.4 |
| One descent for all keys, and no reads that check for nil; against the old tree | 21.8 | 9.4 |
| `Root` alone: batches depth first, to stay in the cache | 14.5 | 17.0 |
| `Root` alone: stores that miss in a loop of their own | 17.0 | 12.9 |
| `Root` alone: new keys copied side by side | 12.6 | 11.5 |

The old tree's benchmark gave no hints and the new one does, so the first two rows flatter the change. The last three
shared one core with their rivals, and so found the cache cold, as 13 ledgers do. Depth first gained nothing by itself.
It stays because its list of branches is small whatever the block's size.

## Hashes in pairs

One SHA-256 waits for each of its own rounds, so two interleaved take little longer than one. `internal/shorthash` does
that in Go source. Sixteen AVX-512 lanes were no faster in the prototype (73 against 66 ns), and batches near the
root are too narrow to fill them. Pairs were first allowed only with AVX-512, like the signatures. A benchmark that
gave the same times with `HARBOR_VECTOR` on and off showed the mistake: its machine was a Zen 3, which has the SHA instructions alone.

## Where it stands

`BenchmarkBlock` in `apps` parses, runs and commits blocks of 2,000. These are microseconds of processor time for a
transaction, three runs of each in turn on a quiet Zen 3, and the roots are the same. The gain includes the removal of reflection
and allocation, which was done at the same time.

| | `5d3b21d` | `c43e718` | Gain | From the last part to the header, ms |
| --- | --- | --- | --- | --- |
| Payments | 11.2, **11.7**, 12.6 | 5.1, **5.4**, 6.0 | 2.2 | 4.4 to 1.8 |
| Items | 16.3, **17.4**, 18.2 | 7.6, **7.6**, 8.0 | 2.3 | 5.3 to 2.3 |
| Lending | 13.0, **13.0**, 14.0 | 5.9, **6.0**, 6.6 | 2.2 | 4.7 to 1.9 |
| Provider | 12.9, **13.6**, 14.6 | 6.8, **7.2**, 7.2 | 1.9 | 7.0 to 3.9 |

**The aim of 2.5 is missed.** On the library's path the gain was 1.3 to 1.4, at `f6c2acf`. `Root` is still half of a block of payments.
A quarter of it is SHA-256, and most of the rest is the four cache lines of each branch. Changing in place would halve those,
and is the next thing to try. Hashing on up to four threads was removed, since it saved no processor time.
A proof takes as long as before: 28 µs against 27, side by side.

## Snapshots and restarts

Writing raw leaves was not built. Leaves lie in no order, so a load would have to sort them, and it must
compute two million hashes either way unless the file also holds the branches, at over twice the size. A peer also needs
chunks that it can check. So the format stays, and a load hashes in batches. For a million accounts, in the quietest of three rounds:

| ms | `5d3b21d` | With pairs | The library's path; `5d3b21d` beside it (medians of another run) |
| --- | --- | --- | --- |
| Write | 113 | 121 | 109; 140 |
| Load | 388 | 286 | 502; 405 |
| Restore from chunks | 742 | 634 | 867; 742 |

Without pairs a load is a fifth slower, since it also builds the index. But replay is most of a restart. A ledger at 2,000 tx/s
now takes a snapshot every 60 blocks and not every 90, which writes 49 GB a day for a million accounts, against 33. Every 30
blocks would write 98. [The second profile](second-profile.md#snapshots) later moved that to every 120.

One validator ran 13 ledgers of a million accounts at 2,000 tx/s each, and took all the load itself. After three minutes every
process was killed, and started again on four cores of a crowded machine, with the files still in the page cache. These are single runs.

| | `5d3b21d` | Now |
| --- | --- | --- |
| Until every ledger made blocks, s | 13.6 | 7.4 |
| Processor time until then, s | 48 | 26 |
| Memory of all processes before, GiB | 2.92 | 3.31 |

Both were still growing by 15 MiB in their last 25 s. Whole nodes have not yet run for an hour.

## Checks

The tests compare the tree with a map, and with a root that is computed from `docs/storage.md` alone. Long histories have
rival drafts, discards, keys that share a tag in the index, and readers under the race detector. Seven planted bugs were all
caught: either comparison of keys left out, a committed leaf overwritten, a linked leaf freed, a discard that leaks, a wrong
bound when an index entry moves, and pins ignored. Once, 1,200 random blocks also ran on the tree of `5d3b21d`, and gave the same answers, roots,
proofs and chunks on both paths of hashing.

The state alone ran 3,600 blocks of 5,000 changes, with a version pinned for five blocks in every 60. Its heap was 129.27 MB after
600 blocks and after 3,600.

## Wrong guesses

**That a store which misses the cache is free.** It is only in a loop of such stores. Stores leave the processor in order, so
one miss holds up the forty ordinary ones behind it. Worse, Go builds a small struct on the stack and reads it back in wider
pieces, and that read waits for every earlier store. The first version was hardly faster than the old tree for this reason.

**That the check for nil was not worth avoiding,** as [Running a block](running-blocks.md) had found. Once the real loads
overlapped, the check's own read of a page's first byte, or of a new branch, was a quarter of `Root`.

**That growing memory meant a leak in the new state.** A loaded node grew by 3 MB a block, just what a forgotten pin would
cost. A heap profile showed whole blocks instead: a closure in the engine chained each height to the one before.
