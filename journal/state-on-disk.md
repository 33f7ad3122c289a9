# State on disk: every block, or snapshots with replay

## The problem

The state is in memory, and a restart must have it back within 5 s. The block log already makes every block
durable, so whatever else is written serves only to shorten a restart. A loaded node has about 60 ms of CPU a
second and 300 MB.

## Both designs, built

**Every block** (commit `d0befcb`, `internal/state/everyblock`). After each commit, the entries that differ from
the last version go to Pebble v2.1.7 as one batch, which is not flushed. A start reads all entries in order and
builds the tree. Pebble was tuned for that: a 32 MB memtable, no compression, 32 KB blocks, a 1 MB cache, and
compaction only at 16 sublevels of level 0.

**Snapshots.** The whole state is written as one file, here every 120 blocks. A start loads it and runs the
blocks since.

The benchmark has a million accounts. Each of 1,200 blocks makes 4,000 Zipf updates, adds 66 KB of transaction
ids and drops those of two minutes before. Four runs of each, the three processes side by side, with `GOGC=30`
on a busy 32-core AMD EPYC virtual machine. At that commit:

    CGO_ENABLED=0 go test ./internal/state/everyblock -run '^$' -bench Designs/pebble -benchtime 1x -cpu 2

| | Nothing saved | Snapshots | Every block |
| --- | --- | --- | --- |
| CPU a block, ms, making the updates included | 18.3, 22.4, 21.1, 19.5 | 19.9, 23.2, 24.5, 23.5 | 30.8, 34.9, 33.8, 33.9 |
| Above "nothing" in the same run | | **0.8 to 4.0** | 12.5 to 14.4 |
| Written a block | | 350 KB | **218 KB** |
| Peak memory | 133 MB | **134 MB** | 262 MB |
| Loading | | 0.6 to 0.8 s | 0.9 s |
| Restart at the worst moment | | 2.1 to 3.1 s | **0.9 s** |
| Longest save | | 250 to 500 ms, which can run in the background | 24 to 29 ms |

Two things slant this. The replay here only changes the tree; a node also decodes and executes transactions, so
its restart is slower. And a profile puts about 5 ms of the other design's cost in finding the changed entries
by comparing two versions, which a list kept by the draft could cut. Pebble's own commit, flush and compaction
took another 5.

Both then ran in real nodes, side by side: 7 validators in three emulated regions, a million accounts, 2,000 tx/s
for 130 s, once. The every-block store was wired in for that run only, saving in the background.

| | A loaded node | An idle provider node | p99 |
| --- | --- | --- | --- |
| Snapshots | 136 ms/s, 194 MiB | 106 MiB | 1,359 ms |
| Every block | 142 ms/s, 228 MiB | 185 MiB | 1,367 ms |

The gap in a real node is about half of the benchmark's, and latency is the same.

They ran once more with 150 validators on 64 machines in three regions, for 110 s. With every block, a validator's
two nodes held 507 MiB, the loaded one took 99 ms/s, and p99 was 1,423 ms. With snapshots they held 366 MiB. But that
run lacked one of its three senders, so its 63 ms/s and 1,367 ms do not compare. A later build with snapshots took
77 ms/s at the full rate on the same machines.

## The choice

Snapshots. Over a validator's 13 nodes they save 0.08 to 0.14 of its one core, and 0.4 to 1.7 GB of its 4 GiB. A node needs
snapshot files anyway, for new peers, first states and exports, so Pebble would be a second mechanism beside
them, with threads and files of its own in each of 1,950 processes.

The price is a slower restart and more bytes written. Snapshots write 60% more than Pebble here, because Zipf
traffic changes few distinct accounts. Their cost also grows with the state while Pebble's grows with the
traffic: at ten million accounts the interval must lengthen, or the choice be made again.

## The snapshot's chunks

The first sketch made each chunk a subtree, and the manifest a list of their hashes, which would prove the
manifest itself. It was dropped before it was built. Anyone can pay to any address, and so shape the trie like a
comb whose every tooth is a chunk, until the manifest is over its limit. A chunk is instead the proof of a span of
keys, cut by size alone. That costs 3 bytes an entry, and a manifest that is trusted only as its chunks verify.

A million accounts make a file of 34 MB. Writing it first took 296 to 415 ms, mostly waiting for memory. Reading
eight levels ahead brought that to 170 to 200 ms, in 1.2 MB. Loading takes 0.53 s, and checking and loading chunks
from peers 1.0 s (`go test ./internal/storage/snapshot -run '^$' -bench . -benchmem -cpu 2`).

## When a snapshot is written

| A snapshot is due at every | If the transactions since the last one number at least |
| --- | --- |
| 30th block | 260,000 |
| 120th block | 150,000 |
| 600th block | 0 |

Each ledger counts from a different height, so a validator's snapshots are spread over time.

Loading a file checks every part and then the root. A chunk has at most 2 MiB, a manifest 39 MiB, and a snapshot 196,609
chunks. Those hold 36 to 48 GiB whatever the keys, and a state's limit is at most 32 GiB. If the provider's own history ever takes its state
past that, its nodes log an error and go on without new snapshots.

An export and a first state have this format too, so a client fetches such a file up to 64 GiB. A state of 8 GiB, in values of 1,000 bytes, makes a file of 7.6 GiB.
`go test ./client -run AFullState -timeout 1h -args -state-mib 8192` fills a ledger that far, and writes, restores and exports its state. The export needs disk for two such files.
