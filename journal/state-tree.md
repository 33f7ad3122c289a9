# The state tree

## The problem

Every voter executes a block before it votes, so the time to change and hash the state is in the wait of
every transaction twice: at the leader, then at the voters. A validator holds 13 states of a million
accounts in 4 GiB. Queries need proofs of presence, absence and complete ranges, and read while blocks
commit. The aims were 8 ms for 4,000 updates among a million accounts, and 110 MB.

## The kind of tree

These were measured before Harbor existed, for those 4,000 updates, and were not built again.

| Tree | ms | Why not |
| --- | --- | --- |
| Merkle tree over an array | 5 to 9 | No order of keys, so no proof of absence or of a range; the root depends on history |
| Crit-bit trie | 9 to 18 | Chosen |
| Cosmos IAVL, with its disk | 310 to 450 | Too slow; the root depends on history |

In the trie a branch is 44 bytes and a balance's leaf 32, in pages without pointers. A million accounts take
78 MB, and a block allocates about 512 bytes. A leaf stores no hash: that would add 32 MB to save about one
hash in ten. A draft marks its own nodes with one bit of the reference to them, so it needs neither an owner
in each node nor a list of what it made.

Pages outside the Go heap would spare the collector's headroom. They were not tried, because a slice that
outlived its tree would then crash the process. With nothing to scan, a low `GOGC` is cheap: at 30, a process
with that tree and two minutes of transaction ids peaked at 133 MB.

## Making a block cheaper

The guess was that SHA-256 would be over half of the cost. The first profile had the hash function's core at 13% of
the benchmark; most of the rest was waiting for memory, one node at a time. Times below are ms from
`go test ./internal/storage/state -run '^$' -bench Block -cpu 2`, on a shared AMD EPYC virtual machine whose speed
varied twofold within minutes. Compare within a column only: its rows ran one after another.

| Version | Uniform | Zipf 1.1 | Zipf, a busier minute: three rounds |
| --- | --- | --- | --- |
| Hash and commit depth first | 23.8 | 11.6 | 18.1, 20.0, 24.1 |
| Level by level, reading 32 branches ahead | 18.8 | 8.8 | 12.1, 19.9, 16.1 |
| That, on huge pages | 17.1 | 10.0 | |
| Level by level, and a write reuses the path of the read before it (kept) | | | 11.7, 15.2, 12.0 |

Huge pages, through `madvise` on runs of 8 MB, gave between 17% less and 13% more time over four pairs of runs.
They cost 13 MB and needed `unsafe`, and whether the system granted them was not checked. They were dropped,
and came back once a better measurement showed their gain.

**The aim of 8 ms is missed.** The best run was 8.8 ms with Zipf traffic: 4.0 to change, 4.5 to hash, 0.4 to
commit. With all 32 cores overloaded, the kept version took 19 to 20 ms, and 43 to 46 with uniform traffic.
What remains is mostly the first walk to each key. The application asks for one key at a time, so those misses
cannot overlap. [Running a block](running-blocks.md) tells how they were made to. Wider nodes are untried.

## Proofs

A proof is the pruned trie, and the verifier runs the node's own lookup over it. A lookup that meets nothing
pruned has taken the steps that it takes in the whole tree, so there is no second algorithm that could disagree
about absence or ranges. One balance among a million takes 760 bytes. Values over 256 bytes are hashed through
a digest, so that a block's 66 KB of ids never comes along as somebody's neighbour.

Five bugs were planted in a copy: either check for a pruned node removed, pins ignored, a stale path reused,
and a span that skips pruned subtrees. The property tests caught each.

## A known limit

A pinned version holds back every node that later commits replace, also nodes that it never saw: about 2 MB a
block with uniform traffic, and pages are never given back. A birth date in each node would bound that, for 4
bytes more a node. Snapshots and queries pin for well under a second, so it was left out.
