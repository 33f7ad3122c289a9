# From the API to the pool, and from a block to its receipts

Figures are from an Intel Xeon (Emerald Rapids) under a hypervisor, whose other cores were busy. The load was Zipf payments over a million
accounts, from a generator that checks few receipts. Profiles are of 5 or 6 s, so a part under 0.5 µs is good to about 20%.

## The problem

In release 0.5.0 one entry node took 55,000 transactions a second. One mutex stood round all its callers' signature checks, its pool held 65,536,
and a leader checked one batch of forwards at a time. A transaction's id was in five indexes: two pools, the file of accepted transactions, and two maps in the hub.

## The roofline

A miss of the cache costs 100 to 200 ns here, and about 20 when 64 overlap. So the count of *serial* misses is the cost, and the arithmetic hardly matters.

| Step at an entry node | What it must do | Floor, µs | Now |
| --- | --- | --- | --- |
| Parse | Copy 140 bytes, fill 300, and hash three blocks | 0.2 | 0.6 to 0.8 |
| Judge on the state | One path of the trie, and the operation's check | 0.4 | 1.0 |
| Signature | 11,000 vector operations on two ports, with 42% of the keys distinct | 2.2 | 3.4 in a block, 4.5 at the door |
| Pool: add, take and sweep | Two overlapped lookups each way | 0.15 | 1.5 to 2.1, with the encoding of forwards |
| The accepted file | Copy 180 bytes to the page cache, twice | 0.1 | 0.4 |
| Await and prove | One lookup each way, and 100 bytes out | 0.1 | 1.3 |

The floor of 1.15 µs for a signature that was worked out on Zen 5 does not hold on this processor, which has half the vector ports.
Nothing here is within twice its floor but the signature. What stands in the way is that a transaction is five objects on the heap, which pass between cores:
its bytes, its parsed form, an entry in each of two pools, and a watch.

## What changed

| Change | Its own effect |
| --- | --- |
| Calls screen in parallel, on half of the threads. Pools follow the largest block | One entry node holds 100,000 a second at a p99 of 1.29 s. Not timed apart from the next two rows |
| The pool's table is flat, looks 64 ids up together, and is filled afresh at each block. An entry points to its owner's share | A sweep takes 0.2 to 0.3 µs an entry |
| A leader checks up to four full batches at once, and hands them on in order | Not timed alone. One core checks about 160,000 a second |
| The file follows a list of the pool's changes, and has no index | See the next table |
| The hub has one index, and ids that a call has pooled cost it no budget | A stream awaits a million, where all callers together awaited 390,000 |
| That index is the pool's kind of table | 1.56 µs became 1.35, which is less than the 0.5 that we expected |
| Batches of up to 4,096 signatures, and a core for each 2,048 | A validator's 4.5 to 4.9 µs became 3.4 to 3.6, together with larger parts. The table below has this alone |
| A skipped block's transactions past the first 4,096 are sifted beside the engine | By arithmetic, 0.2 s off the hold at 150,000, on every validator, just as a new round begins |

One validator took and led 40,000 a second, on three cores that it shared with the load and with other work. The two builds ran in turn. The later also has
more room for garbage, and a quicker worker, so only these rows are this page's.

| µs a transaction, three runs | 0.5.0 | Now |
| --- | --- | --- |
| Pool and forwarding | 4.6, 2.7, 4.1 | 2.0, 1.8, 1.6 |
| Awaiting and receipts | 2.3, 1.6, 2.6 | 1.2, 0.7, 0.8 |
| The accepted file | 1.1, 1.3, 1.9 | 1.5, 0.4, 0.5 |
| Screening and signatures | 10.2, 8.4, 10.3 | 7.8, 7.7, 8.6 |
| Under the hold on the engine | 5.9, 3.6, 5.8 | 2.8, 2.5, 2.2 |

The second run of 0.5.0 saved only 30,000 a second, and the first of the later build 34,000, which makes their figures too low.

| Signatures in a batch | 128 | 512 | 1,024 | 2,048 | 4,096 | 8,192 | 16,384 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| µs each, AVX-512, the worse of two runs | 5.2 | 4.0 | 3.2 | 2.9 | 2.7 | 2.6 | 2.6 |
| AVX2 | 8.5 | 6.1 | 4.9 | 4.5 | 4.3 | 4.1 | 4.1 |

## Through one entry node

Three validators had eight cores each of a quiet AMD EPYC. Each rate was reached in 2 s and measured for 4. The later build, `4c1b22d1`, has every other change of its day too.

| Three runs, in turn | Offered | Saved, thousands a second | p99, s |
| --- | --- | --- | --- |
| 0.5.0 | 100,000 | 68, 48, 51 | Endless |
| Now | 100,000 | 64, 100, 103 | 5.6, 1.2, 1.8 |
| 0.5.0 | 150,000 | 49, 50, 51 | Endless |
| Now | 150,000 | 154, 136, 137 | 3.9, 2.1, 3.0 |

The first run followed an overload of single calls. The goal of 150,000 within 1.5 s is missed, with five of the entry node's cores idle. What bounded those blocks was not traced.

## Sharing a batch among callers

A signature alone costs 47 µs. So calls that come together share a batch, a hold on the engine and a write. A lone caller never waits. A group lingers
250 µs for each further caller that the last one had, and 5 ms at most. Those two constants are new, and replace the mutex.

If a shared batch fails, each call is checked as if it had come alone. Halving would find one forgery sooner, but one forger in each group
could then make the others' large batches cost ten times as much. Now it doubles them at most, and nobody has to be remembered as a suspect.

Fairness is where it was: hosts and their connections take turns before the node. That queue now counts transactions, since 16 calls were too few for single ones.

**A bug on the way.** Small calls are also screened together, and at first shared one tab. A tab counts funds and room before signatures are checked, so a forged payment
got its victim's true one refused. A model found it by rereading, 20 minutes after it had landed. A shared tab now counts nothing.

## Not built

| Option | Why not |
| --- | --- |
| One allocation for 64 transactions | One that stays would keep the other 63, so a sender could make a pool take 35 times its bound |
| Reads of the pool without a lock | A prototype was within the noise. One lock for 64 lookups does the same |
| A leader that takes a member's batch whole, without the state or a pool | It would save about 2 µs in the blocks that a validator leads, which is 0.2 on average for the largest of 150, and mostly on spare cores. A faulty member could then fill honest leaders' blocks with transactions that pay nothing |
| Adding to the pool without the hold on the engine | The wait would only move to the pool's own lock. A batch of 1,024 holds the engine for under 1 ms |
| Reusing the entry node's parsed transaction in the block | Its id must be hashed to find it, which is most of parsing |
| A cache of decoded keys | Square roots are 48% of a check, and keys' under a third of those. With misses, about 8% on Zipf traffic and a loss on even traffic |

So work that grows with the load is still done under the hold: 2.1 µs a transaction at a single entry node, and 0.35 at the others of three.
The longest piece is the sweep, 30 to 50 ms for 150,000, at a node that took or led them all.
