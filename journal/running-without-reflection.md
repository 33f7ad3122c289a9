# Running a block without reflection

## The problem

A payment cost six allocations and 1.5 KB, and a gift of an item twelve. The codec and the collections walked each
value with `reflect`, behind closures, which also moved every key and value to the heap. The body, the results tree and
the ids were all made in `Finish`, which every validator waits for before it votes. The aim was a block 2.5 times as fast,
together with the flat state, with no signed byte, result or root changed.

## How it was measured

`BenchmarkBlock` in `apps` parses, runs and commits 200 blocks of 2,000 transactions in eight parts, after 125 that fill
the replay guard. It has a million accounts drawn by Zipf's law and the load generator's mixes, and settles once before the
last part. It counts processor time with `GOMAXPROCS=1`, so the collector is included. Under `-rules 1` it gave the same
state and results roots as `5d3b21d` for all five mixes. The figures are from an otherwise idle 32-core AMD EPYC virtual
machine, three runs each, with 7 to 12 benchmarks side by side. Runs of one binary differ by up to a quarter.

## Where it stands

| µs a transaction: median (range) | `5d3b21d` | `c43e718`, with the vector code | Times as fast | Allocations | Last part and `Finish`, ms |
| --- | --- | --- | --- | --- | --- |
| Payments | 12.1 (12.0 to 13.4) | 6.2 (5.9 to 7.1) | 2.0 | 6.3 → 0.08 | 4.6 → 2.0 |
| Items | 16.7 (15.7 to 17.8) | 9.1 (8.3 to 11.0) | 1.8 | 11.8 → 2.0 | 5.2 → 2.6 |
| Lending | 13.7 (12.7 to 14.2) | 6.7 (5.9 to 8.2) | 2.0 | 11.9 → 0.08 | 4.8 → 2.1 |
| Provider | 15.1 (14.7 to 16.4) | 7.6 (6.3 to 8.4) | 2.0 | 9.6 → 1.0 | 7.6 → 4.2 |
| Changes of stake alone | 32.4 (31.7 to 35.5) | 15.2 (14.3 to 17.9) | 2.1 | 31 → 6.6 | 25 → 13 |

**The aim is missed.** In a profile of payments, 48% is linking and hashing the state's changed paths, 16% is reading
and writing it, and a third is all the rest. A quarter of that third was SHA-256: a payment needs about 12 of its blocks
for its id, sender, result, body and stored id, which at 30 ns each is a floor of 0.4 µs. Reaching 2.5 by this third alone
would mean removing two thirds of it. The collector is now about 1% of a run.

A block of 8,000 undelegations went from 139 to 61 ms, and one of 2,000 payouts from 22 to 13. So the second that such a
block took on the wide network was mostly not its execution.

## Each step

Medians in µs a transaction, without the vector code. A difference under 0.7 is within the noise.

| After | Payments | Items | Lending | Provider | Allocations for a payment; an item |
| --- | --- | --- | --- | --- | --- |
| `d760004`, the start | 13.0 | 16.7 | 12.7 | 14.6 | 6.3; 11.8 |
| `bd5c3b2`, the codec by offsets | 10.7 | 16.0 | 11.5 | 13.8 | 4.3; 6.2 |
| `2c1378c`, keys by offsets | 11.4 | 16.0 | 11.1 | 13.1 | 4.3; 6.2 |
| `96b146d`, slabs, reused steps, the guard and the watch | 9.8 | 15.0 | 10.8 | 13.4 | 1.1; 3.0 |
| The first flat state, which is not this work | 9.4 | 12.8 | 10.4 | 11.8 | 1.1; 3.0 |
| `fd0cc40`, payouts, interest and addresses | 9.4 | 12.5 | 10.9 | 11.6 | 0.08; 2.0 |

By itself this work made a block 1.1 to 1.3 times as fast, and took a fifth to a third off the last part with `Finish`.
The parts of `96b146d` were not timed apart, nor was fetching the guard's slots together. Hashing the results tree in
batches came later, and took a tree of 2,000 from 1.07 to 0.58 ms on a busy machine.

## The choices

**A list of offsets, and not generated code.** Reflection turns a type into a flat list of fields once, and plain functions
walk that list with `unsafe`. Generated code might be faster, but a builder would have to run a generator, and stale output
would change what is signed. It was not built: all encoding and decoding is now about 5% of a block of payments. The functions
must not be closures or methods of an interface, or the compiler loses sight of the value's address and allocates it.

**Short strings are shared.** A table of 4,096 slots holds those decoded lately, so a kind or a validator's name costs a
hash. Pointing strings into the input would cost nothing, but one name kept as a key would then hold a whole block in memory.

**What still allocates** is what a handler asks for: a value that holds a slice, such as an item's attributes or a holding's
lots, and a number formatted for an event. A handler may keep those, so the ledger cannot use their memory again.

**The replay guard never deletes an id.** Ids stay grouped by the second of their expiry, each group a list with an open
table of hashes. Whether an id is still remembered follows from its block's time, and a group is emptied whole with its last
id. Before, each block decoded the ids of two minutes ago only to delete them one by one.

**A watched call costs one atomic write,** where it cost four or five. A goroutine takes its slot once for a whole part.

**The body's hash stays in `Finish`.** The number of transactions comes before them, so nothing can be hashed until the end.
A large body is hashed on a second goroutine, beside the state.

**Payouts read the queue before they change it.** A search after each deletion made the flat state rebuild its tree 2,000 times a block.

## Larger blocks

Rules version 2 allows 131,072 transactions and 20 MiB. Four times the work, as a flat limit, would let 600 small
transactions take 2.4 s, in a block that a leader sizes by its bytes and thinks is tiny. So room for work and results grows with
the bytes. Growing it by the number of transactions came first, and was dropped on paper: those with 16 payments
would have filled the results at 7 MiB.

## Tried and dropped

**Hashing ids and senders in batches,** as the results are: 162 against 183 µs for a part of 250, within the noise of three runs.

## Wrong guesses

**That reflection was a large part.** Nearly all allocations are gone, and that bought 1 to 3 µs. The rest is the state.

**That deriving an address allocated nothing.** `append([]byte{tag}, key...)` is 33 bytes, one more than the compiler keeps on the stack.

## What is next

On live nodes, before the last changes to the state, a transaction cost 3.9 µs in `Add` and 5.7 in `Settle`. Admitting one
to a pool cost about 10 more, nine tenths of it the walk to the sender's balance: a pinned state has no flat index.
