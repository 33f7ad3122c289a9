# What a module costs a node

**Since this entry,** handlers [run on several cores](modules-at-speed.md).

## The problem

At 2,000 transactions a second, a node of `items` as a module took 0.29 to 0.33 cores, where the target is 0.15. Its p99 was 60 to 100 ms over native code's, and it took
96 to 98 MiB more, which is just over the target of 100 MB. A crafted transaction took up to 28 ms, where the target is 10. [The earlier entry](bounding-a-module.md) has those runs.

## Where the time goes

This is one profile by `perf` of a node under that load, before any change.

| Part | Share |
| --- | --- |
| The module's machine code | 46% |
| Counting, clearing and copying memory, which includes the reset after each call | 9% |
| The rest of the node's own code, with the calls of the host | 35% |
| The kernel | 10% |

An operation entered the module three times: its check on admission, that check again in the block, and its handler, which decodes and checks once more. A purchase also calls `Spending`.

A native node takes 0.10 cores, so the target leaves 25 µs for a transaction. One check and one handler take 30 µs in a tight loop, with every cache warm. **So no saving of calls or resets can reach the target.**
The module's own profile is flat: its hottest function has 8%. Its 4.3 MB of WebAssembly become about 50 MB of machine code, since wazero checks the bounds of every access and every mark.

## What was changed

The runs were on a quiet virtual AMD EPYC.

| Change | Before | After |
| --- | --- | --- |
| The result of a check is kept, so the block does not run it again | 0.29 to 0.33 cores; p99 60 to 100 ms over native | 0.28 and 0.30 cores; 48 and 64 ms over |
| Instances map one image, and own only the pages that they write | 96 to 98 MiB over native | 86 and 88 MiB, with the kept checks |
| A load that can be part of a chain costs 28 in place of 10, and any other 3. A call costs 64 in place of 24, and a jump by table 32. Branches, slow arithmetic and calls of the host cost double | The slowest module's median: 21, 21 and 27 ms | 9.6, 10.1 and 10.5 ms |
| A call costs 100, and an indirect one 25 more | 9.6 to 10.5 ms | 7.2, 9.5 and 9.8 ms |

The first three changes ran together, and the first two rows' earlier figures are from another day. A third run of the node reached its time limit with no figure, while its processors waited 21 s for their host.
In the last row's runs, single tries took up to 12 ms, while the processors waited 2 to 9 s in all for their host. Prices cannot rise much further, since sixteen purchases of an item only just fit a transaction.

The first set of prices costs `items` 10 to 14% more fuel. With both sets, a bid takes 137 units of work in place of 115.

The kept checks are one table of at most about 4 MiB. No timer or message was added.

## Wrong guesses

- Dropping a third of the calls was expected to save about a quarter of the module's time. The gain in cores is within the noise. Probably the dropped call was the cheap one, since a block runs its checks one after another on warm caches.
- Huge pages were thought to have cured the tour of a thousand functions. On this machine it still took 21 to 27 ms, and on another under 5.
- `harbor` takes about 3 s of processor time to start a module on a busy machine. Turning off garbage collection meanwhile saved 8% of that and took 140 MB more, so it was undone.

## What is left to try

| Option | Why it was not built |
| --- | --- |
| A compiler that guards memory by its pages | It is the only one that attacks the 46%. wazero has no such mode, and the runtimes that do need cgo |
| Marks of code in globals, which have no bounds | It would take tens of thousands of globals, and nothing could count them in a loop |
| No check on admission | A pool could then be filled for free with operations that no block takes |
| Running a block's handlers on several cores | It would shorten p99, and cost more cores |

The first two were tried as bounds, in a copy of wazero and of the rewriter that leave the work out and are not safe. These are three runs of `BenchmarkItems` in turn, on a busy AMD EPYC:

| Left out | µs for a transaction |
| --- | --- |
| Nothing | 38, 37, 53 |
| The marks of code | 47, 38, 49 |
| Every check of bounds | 22, 21, 18 |
| Both | 25, 17, 23 |
| The module: native code | 3 to 6 |

Marks of code cost nothing that shows. A compiler that guards memory by its pages would about halve the module's time. Halving its 46% would take a node from 0.29 cores to about 0.22, which still misses the target. wazero has no newer release than 1.12.0.

## Running out of memory

A handler that ran out of memory spent 8 million of its 10 million units of fuel while Go printed its stacks. A leak needed 9.80 million of the 9.83 that were left, so a small change in package `app` made it fail as `too_much_work`.
The host now ends the call once Go has printed that it is out of memory. A huge allocation takes 0.3 million, and the leak 1.7.

## Slow queries

A module's queries share [three workers](bugs/slow-builder-query-starves-reads.md), as a native program's do. On a follower, a query that loops ended after 20 ms, and one that recurses after 2.
While 24 callers asked for two looping queries without a pause, a third query was answered 35 times of 35, within 95 ms. So it still waits, but fuel bounds the wait.
A query that is crafted to be slow could take ten times as long as that loop.
