# Making fuel bound time

**Since this entry,** [the prices have changed again](cost-of-a-module.md).

## The problem

No transaction should take over 10 ms. [The sandbox](sandbox.md) gave one 10 million units of fuel, at one for each instruction. A module that chased pointers through its memory
made that last 1.5 s, since each load waited 150 ns.

The first step was to craft more such modules. They are `BenchmarkSlowest` in `internal/sandbox/vm`. They showed that code misses the caches just as data does, and that several plain instructions were too cheap.

## Options

| Option | Verdict |
| --- | --- |
| Price every load as a miss | Honest code would pay about fifteen times as much |
| Have the leader time transactions | A slow one could not be charged, and a hostile leader would include it |
| Model a cache at each load | About ten more instructions for each load. Not built |
| A smaller memory | Go's own image is 6 MB, which already misses a core's cache |
| **Mark what a call reads and runs, and charge for the marks** | One more store for a load, and the marks are counted seldom |

## What was tried

These are medians in milliseconds, on a busy AMD EPYC. A dash was not measured.

| Step | Chase through megabytes | Tour of many functions | Jumps among many places | Chase over many calls |
| --- | --- | --- | --- | --- |
| Before | 1,543 | 247 | 98 | – |
| Marks for each 2 KiB read and each KiB of code, free up to a limit; a load costs 8 | 5 | 57 | 27 | – |
| A new piece of code for each function, and for every 16 places to jump to | 5 | 4 | 6 | 123 |
| Nothing is free; marks for each 512 bytes | 4 | 4 | 9 | 42 |
| The guest counts its marks after a sixteenth of its fuel | 3 | 4 | 7 | 16 |
| A mark of a read costs 1,600 in place of 800; one higher limit for all marks | 3 | 16 | 25 | 8 |

The last row led to a limit for each kind of mark. Three guesses were wrong:

- A KiB of WebAssembly is not a unit of machine code. Thirty tiny functions fit in one, and each is a miss of its own.
- A free allowance seemed harmless, since honest calls stay within it. But a transaction makes dozens of calls, and each can chase through another part of the memory.
- The marks were counted after a fixed slice of fuel. A call with a small budget could then do most of its harm before the first count.

## What it costs honest code

| | Before | After |
| --- | --- | --- |
| Work of a bid, with its check | 23 | 115 |
| Bids that fit a block | 26,000 | 5,200 |
| A transaction of items, on a busy core | 22 µs | 30 µs |
| The sampler's machine code | 40 MB | 51 MB |

The first version had 55 MB. Accesses at one local now share a mark, and a random test checks that no write loses its mark by that. Most of what remains is wazero's check of bounds, which is a taken branch for each mark.

Some limits had to move with the prices:

- The memory is 16 MiB and not 32, which keeps the table of marks small.
- A check that panicked ran out of fuel. One check now has 500 units in place of 250, and all of a transaction's together have 2,000 in place of 4,000. A guest also reports its failure before it writes out the stack.
- A full page of `items` needs 74 million, so a query gets four times the fuel for its work.

## On a second machine

The prices were tuned on one machine, and then measured three times on another, quiet AMD EPYC. Both are virtual. There 22 of the 25 modules had medians under 10 ms in every run, and **three missed the target**:

| Module | First machine | Second machine |
| --- | --- | --- |
| A tour of 1,000 functions | 3 ms | 25 to 28 ms |
| A maze of 1,024 functions | 9 ms | 15 to 19 ms |
| A chase with one line on each of 512 pages | 8 ms | 9, 10 and 23 ms |

All three touch little of many pages. So the likely cause is the translation of addresses, which the marks do not price. That was not confirmed.

## A whole node

The targets were 0.15 cores for `items` at 2,000 transactions a second, 100 MB more than native code, and the same p99. On the second machine a node took 0.29 to 0.33 cores, and a native one 0.08 to 0.11.

- **Processor time is twice the target,** and p99 is 60 to 100 ms longer than native. A transaction costs about 100 µs more than native code there, against 30 µs in a tight loop. In a profile, guest code took 40% of the node.
- Memory is 96 to 98 MiB more, which is just at the target. It had been 109. wazero kept 9 MB for Go's segments of data, so the host now writes those. The image moved out of Go's heap, and the file is read again if the interpreter needs it.

After those runs the machine code was moved to huge pages. In four pairs of runs side by side on the first machine, then very busy, a transaction of items went from 55–64 µs to 38–50 µs. A whole node was not timed again.

Three things are left to try. A node checks a transaction on admission and again in its block, and could keep the first result. The guest's memory could have huge pages too, for about 10 MB more.
And a runtime that guards memory by its pages would drop the check of bounds from every access and every mark.

## What remains

The bound is measured, and not proven: it covers only the modules that were thought of. A processor with a smaller second-level cache, or slow subnormal floats, will be slower. A read of a state on disk is priced as natively.

A whole block of such transactions takes over a second, and a query could take 0.2 s.
