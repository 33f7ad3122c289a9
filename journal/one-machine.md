# 150 validators on one machine

## The problem

One machine of 32 cores should do two things.

- **Busy:** run 150 validators with one consumer at 2,000 tx/s, with half of CometBFT's p99 and half of
  its processor time.
- **Full:** start all 1,950 nodes of 13 ledgers within two minutes, and make one-second blocks at 50 tx/s
  a ledger. That leaves a node 16 ms of processor time a second.

`scripts/one-machine.sh` runs either. Timings are from a quiet virtual machine (32 AMD EPYC cores, 128 GiB,
ext4 without a journal on a virtual disk), and are single runs unless said otherwise. Profiles are `perf` on
15 nodes of a 300-node devnet, on a like machine that was doing other work.

The first run met the busy target: p99 1.5 s against 5.9 s, and 82 ms/s a node against 192. The full
network took 164 s to start and used nine tenths of the machine before any load. An idle node cost 14 ms/s.

## First bottleneck: many small costs

| Share of a consumer node at 50 tx/s | First | After |
| --- | --- | --- |
| Checking certificates | 40% | 56% |
| Checking transactions | 6% | 8% |
| System calls | 18% | 9% |
| The garbage collector's worker | 10% | 4% |
| The Go runtime's monitor thread | 7% | 1% |

The first profile had uneven stake and the second even, so the second has somewhat larger certificates.

- **Keys were decoded for every certificate.** They are now kept with their tables of multiples. A quorum
  of 101 takes 2.1 ms in place of 2.6 (`BenchmarkQuorum`, on the busy machine).
- **Shards provoked pings.** A link pinged whenever a message went unanswered, and a shard always does.
  Now only urgent messages count. A frozen peer is still found by the first vote or skip sent to it.
- **Extra collectors switch on above a round trip of 15 ms.** On a crowded machine that trip is a wait for a
  core, and sending each vote eight times lengthens it. Validators on one host now count as near.
- **A heap of a few megabytes was collected all the time,** with 149 links' stacks. It may now grow by
  10 MiB. A large heap is treated as before.
- **The monitor thread wakes every 20 µs** while its process works. A crowded devnet now has 2 ms of timer
  slack. Switched on and off in one running network, an idle consumer node took 9.4 ms/s against 10.4.
- **Bare acknowledgements** came every 2 s from each of 12 consumers, which is 600 signatures a second on
  each provider node. With 150 validators they now come every 12 s, and heartbeats every 6 s. A real
  network's periods give 30 s, as before.
- **Every change of stake made the node choose its peers again,** for 2% of its time.

The network then started in 53 s, but its slowest ledger made 0.53 blocks a second.

## Second bottleneck: the disk

Each node flushes three times a block: before it prepares, before it commits, and for the final block. None
can go. In the slow stretches a quarter to a third of the machine's time was spent waiting for the disk, which was
taking 10,000 to 20,000 writes a second.

A trace showed that one flushed append wrote four places: the old last page, the new pages,
a block of the extent tree, and the inode. The disk's requests for 200 flushed writes of 25 KB, counted
before neighbours merge:

| The file is | Requests |
| --- | --- |
| Appended to | 1,231 |
| Given room first, without a change of size | 828 |
| Given its size first | 802 |
| Overwritten in place | 612 |

Overwriting needs a journal format that tells stale records from new ones, and a false size needs a log
that knows its own end. Reserving room changes no format and no rule of recovery, so we took that, 2 MiB
at a time. Waiting for the disk fell to 2%, and the slowest ledger rose to 0.67 blocks a second, the others to about 0.9.
With its home in memory (`TMPDIR=/dev/shm`) the same build kept one block a second on all 13.

## Where it stands

The busy target is met. The baseline (`1f1daad`), commit 76b7641 and CometBFT ran in turn, three times each, with
10,000 accounts. Harbor's wait ends at a verified receipt, and CometBFT's at the commit on its entry node.

| | p99, ms | A consumer node, ms/s |
| --- | --- | --- |
| CometBFT v0.40.1, which nearly fills the machine | 5,392, 3,730, 3,360 | 190, 182, 180 |
| `baseline` | 1,471, 1,479, 1,479 | 88, 87, 88 |
| 76b7641 | 1,343, 1,351, 1,359 | 64, 64, 63 |

That gain includes other work of the same time, such as batching a repeated sender's signatures and spreading
transactions ahead. We did not measure a million accounts here.

The full network starts in time, and **misses its pace on disk**. In two runs of 76b7641 it was up in 34 and
31 s. Its slowest ledger made 0.80 and 0.87 blocks a second, and the average one 0.91 and 0.94. Every transaction
was saved and the audit passed. Nodes took 14 to 15 ms/s, so the processors are the limit again.

What remains is signatures, at 64% of a node. With even stake a consumer checks about 400 a block: 101
prepares, 101 commits, 49 more for attendance, 101 on the provider's packet, and 50 transactions. The packet
comes every block because the load changes stake in every block. Going much lower needs aggregate
signatures or wider vector code than the library has, and we tried neither.

The same release later kept one block a second on disk on another machine of that type, at 12 ms/s a node and with a
fifth of it idle. So the target lies within the spread between machines. On a quiet one, `f39d0e8` gave 0.77, 0.77
and 0.83, which is below the runs above. The baseline was also 3% dearer there than before, and the busy node 13%;
the two builds were not run in turn, so a small loss since 76b7641 is not ruled out.

The work for the wide network left this much as it was: `5232933` made 0.73, 0.80 and 0.83 blocks a second. Busy, in turn with
the baseline's 1,463, 1,463 and 1,503 ms, it gave 1,287, 1,303 and 1,311. `3c22c58` gave 1,287, 1,311 and 1,327 against
1,479, 1,495 and 1,543, and then 1,311 three times against 1,495, 1,511 and 1,519, beside CometBFT's 3,764, 4,198 and 5,652.
[The manual](../docs/performance.md#one-machine) has the newest runs.

## Without the meter of the run queue

These runs are from quiet virtual machines with 32 AMD EPYC cores (Zen 3, no AVX-512). **The full network can still collapse there.**
First, `scripts/one-machine.sh full` ran on the release and on `dc0cdbf` in turn. All six runs passed their audits.

| Build | Up in, s | Slowest ledger, blocks a second | p99, ms | Saved of 25,350 |
| --- | --- | --- | --- | --- |
| `0438178` | 75 | 0.47 | 9,151 | All |
| `dc0cdbf` | 43 | 0.60 | 3,807 | All |
| `0438178` | 37 | 0.60 | 4,895 | All |
| `dc0cdbf` | 42 | 0.60 | 3,615 | All |
| `0438178` | 36 | 0.67 | 4,415 | All |
| `dc0cdbf` | 32 | **0.03** | 60,159 | 25,253 |

In the collapse, socket buffers held 1.2 GiB. We guessed at the lock that went with every skip, 7 KB from all to all, and tried two
changes on `27af074`. The first sends a lock to the next leader alone, and certificates only to those who ask. The second also counts a
skipped round's length towards the patience, which is a draft of `04c41fc`. Three runs had every process frozen for 2 s under load.

| Build, one run each | Frozen | Blocks a second | p99, ms | Saved | Most in socket buffers, MiB |
| --- | --- | --- | --- | --- | --- |
| `27af074`, which took 102 s to start on a busy host | Yes | 0.30 | 13,503 | All | 161 |
| With the first change | Yes | **0.03** | Endless | 24,673 | 660 |
| With both | Yes | 0.20 | 22,271 | All | 545 |
| With both | No | 0.17 | 25,855 | All | 448 |

So the lock was not the whole cause. In the last three runs, traffic rose from 150,000 packets a second to over 700,000 within seconds of the load's
start, before any freeze. With both changes it subsided after about 30 s. [Counting them by kind](skip-storms.md) found the causes.

## Overload on two cores

Seven validators with one consumer ran the build with both changes, on the same type of machine, with the load on other cores. They were either pinned to two
cores, or given a cgroup quota of two cores with all 32 visible. Each row is one run, measured over 20 s after 5 s of warm-up, and not audited.
A changed copy of `harbor-lab load` counted receipts as they arrived, and timed each final refusal from the planned send time.

| Limit | Offered, tx/s | Refused clients | Saved a second | Blocks a second | p99 of the saved, ms | p99 of a refusal, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Pinned | 12,000 | None | 12,011 | 1.00 | 1,194 | |
| Pinned | 36,000 | Give up | 19,810 | 1.00 | 6,857 | 435 |
| Pinned | 36,000 | Try again | 19,978 | 1.00 | 18,614 | |
| Quota | 12,000 | None | 11,998 | 1.00 | 1,068 | |
| Quota | 36,000 | Give up | 14,449 | 1.05 | 10,085 | 1,776 |
| Quota | 36,000 | Try again | 14,492 | 1.05 | 19,088 | |

The slowest refusal took 660 ms when pinned, and 2,124 ms under the quota.

## Wrong guesses

- **That acknowledgements were the cause.** By arithmetic they double a provider node's cost, but only one
  node in 13 is the provider's. They mattered last, when the provider was the slowest ledger.
- **That a ballast is free.** 24 MiB that no code touched took a node from 30 MB to 60 and the network to
  95 GB, most likely because the runtime cleared it. Setting the collector after each cycle gives 40 MB.
- **That `SCHED_BATCH` would help** by sparing context switches. With it an idle node took 10.1 ms/s, and
  without it 9.4.
- **That measuring is free.** Reading 1,950 nodes' metrics took so long that the window ran past the load, and
  showed 9.4 ms/s for nodes that filled the machine. The script now watches ten validators.
- **That the first run on a fresh virtual machine is like the next.** It spent nearly half of its start in
  the kernel, and the run in memory that followed it a quarter. Memory touched for the first time is the likely cause, so
  that comparison flatters memory somewhat.
