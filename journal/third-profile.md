# The third profile

## The problem

A loaded node was to cost 1.3 times less than at `0438178`, so that 13 ledgers take 0.6 of a core and not 0.79. Without AVX-512,
[signatures in four lanes](four-lanes.md) did that. **With AVX-512, where the 0.79 was measured, the aim is missed:** `d76c4ca` costs 1% less
than `0438178`. The changes below gain 2.6%, and other work since the release seems to have added about 2.

Those two figures are from devnets of seven validators that ran side by side on a shared Zen 5, with a million accounts and 2,000 payments a second.
They are of five nodes without clients, in three windows of 60 s: 1.0, −0.1 and 1.1% against the release, and 3.2, 2.2 and 2.7% against
the commit before the changes. An idle node cost 3% more than the release's there.
On 150 separate machines with 13 ledgers, the median validator took 0.86 of a core in one run of `e8d1dbc`.

## Where the time goes

From `perf`, kernel included, on that machine. A floor is the part's arithmetic alone, at the speed of a tight loop.

| Part of a loaded node, of 45 ms a second | % | Floor, % |
| --- | --- | --- |
| Signatures | 22 | 7, or [1.55 µs each](vector-signatures.md#the-result) |
| The state's root | 16 | 5, which is its SHA-256 |
| Running transactions | 13 | |
| Sending and reading | 8 | |
| The scheduler and the runtime's monitor | 7 | |
| Packing and writing the log | 6 | |
| Snapshots | 5 | |
| Parsing and the compact form | 5 | 1, which is its SHA-256 |
| Votes' and blocks' flushes | 3 | |

An idle node among 100 validators gave 12% to the scheduler, 11 to certificates, 11 to sending, 10 to the monitor and 6 each to reading and
flushing. Of the code that is new since the release only the survey of clocks showed, at 3.5%. The schedule of leaders took under 1%.

## What gained

| Change | Its own gain | Of a node |
| --- | --- | --- |
| A part's ids and senders are hashed in pairs | 250 transactions parse in 127 µs, from 158 | 0.5% |
| The packer finds accounts in a flat table, not two maps | 517 ns a transaction, from 669 | 0.7% |
| The compact form fetches 64 referred values together | 176 ns a transaction, from 214 | 0.4% |
| A batch's list of signatures is reused | 7% of all bytes allocated | Not timed |
| The alarm surveys the clocks once a second, not twice | One survey in three | 1% of an idle one, by the profile |

Times are the best of 3 to 15 short runs in turn. Shares of a node follow from them and the profile.

## What did not

The machine's speed varied twofold within seconds. So rival builds of `BenchmarkBlock` in `apps` shared one core, at the same time, and were
compared by processor time. That repeats to about 2%, and leaves each with a cold cache. None of these was kept.

| Idea | Result |
| --- | --- |
| A copied branch stays in its source's page. A tree that still lies in order of key hashes in 3.1 ms, and a scattered one in 3.8 | A block is **5% slower**, in six pairs of six. Perhaps the place that was freed last is still in the cache, and a free one nearby is not |
| Sorting the free places | Nothing, and the sort costs 1 ms |
| A branch and its hash in one record of 64 bytes; of 48 | −3 to +1%; nothing. The first takes 20 MB more |
| Loading a branch's new place before storing to it | 5% slower |
| Stores between every four hashes, to drain meanwhile; loads too | 0 to 3% faster; 7 to 19% slower |
| SHA-256 in sixteen lanes of AVX-512 | 540 ns for 16 branches against 750 in pairs when quiet, and 1,090 against 1,120 when not. Go did not fuse its logic into three-way instructions. At best 1.5% of a node, for 150 lines |
| The whole heap on huge pages | +6, −6, +6 and −5% in four windows, and 7 MiB more a node |
| Writing a snapshot over the oldest, not into a new file | 9 ms against 26 for such a file, which is 0.3% of a node. Not built |

These were turned down on paper, since each trades something that was not for sale.

| Idea | Gain, by arithmetic | Price |
| --- | --- | --- |
| Checking a block's early parts as one batch | 4%, and 8% with AVX2 | The work moves to the opening, and a skipped round's unchecked transactions cannot be salvaged |
| Fewer spare shards for early parts | Under 1.5%, and up to a fifth of the traffic | One slow helper then makes every node ask for shards. Traffic already meets its targets |
| Half as many snapshots, or writing them past the page cache | 2%; 1.4% | A slower restart |

## Wrong guesses

**That the root waits for memory in a way that layout can cure.** Three layouts and three orders of loads and stores moved a block by a few percent, mostly the wrong way.

**That one machine shows what fresh pages cost.** There page faults were 4% of a node while its heap grew, and 1% later. But on one of the 150
separate machines the kernel's preparing of new pages, `post_alloc_hook`, was the largest single function, at 2.4 times the field's multiplication. That
would be about 15% of a node. Its callers were not traced. The guess is that the page cache of the log and the snapshots grows into memory which the
virtual machine's host has yet to supply. If so, dropping those pages once they are flushed is the next thing to try, and its price is a slower restart.
