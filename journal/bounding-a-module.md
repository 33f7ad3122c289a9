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

## The prices and limits in full

| Part | Limit in work | In fuel |
| --- | --- | --- |
| A transaction, with its checks, `IsKeyless` and `CheckMove` | 4,000 | 10 million |
| The check of one operation: decoding, `Check` and `Touching` | 500 | 1.25 million |
| The checks of a whole transaction | 2,000 | 5 million |
| `Spending` | 250 | 625,000 |
| `OnArrival` or `OnReturn` | 1,000 | 2.5 million |
| `Init` or `EveryBlock` | 20,000 | 50 million |
| A query, which gets four times the fuel for its work | 20,000 | 200 million |
| `main`, with the initializers of all packages | | 4,000 million |

Prices are set so that even hostile code can make a unit of fuel last only about a nanosecond. Most instructions cost 1, a load from memory 3 or 28, and a call 100.
Each call of a handler also pays for what it touches, since a processor may have to fetch all of that from memory:

| A call pays for each | Fuel | Past this much, each costs 16,000 more |
| --- | --- | --- |
| 512 bytes that it reads | 1,500 | 320 KiB |
| KiB that it writes | 500 | 1 MiB |
| Piece of code that it runs, which is a function or up to 1 KiB of one | 300 | 1,024 pieces |

That is most of a small handler's cost, so a transaction of 16 operations has room only for light ones. Sixteen purchases of an item only just fit.

| Your code | In a module |
| --- | --- |
| Loops or sleeps without end | The transaction fails with `too_much_work`, and pays its fee |
| Nests over about 1,900 calls, or fewer of long functions | It fails with `application_panic`, and pays |
| Runs out of its 16 MiB, deadlocks or exits | The same. Nothing is collected during a call, so all that it allocates counts |
| Reads over about 600 KiB of its memory in one transaction, or calls `runtime.GC` | It fails with `too_much_work`, and pays |
| Does one of those in `Check` | Nodes refuse the transaction |
| Does one in `Touching` or `Spending` | The hint is lost. The transaction pays for the fuel of `Touching` |
| Changes a global variable | The next call sees the old value |
| Reads the clock or randomness, or walks a Go map | Every node gets the same answer, and anyone can predict it |
| Opens a file or a socket | It gets an error |
| Reads the state, the height or the time in `Touching` | They are empty or zero. `Sender` is a placeholder, which works only as a part of a key |
| Reads the text of an error from `Transfer` or the like | It gets only the failure's code, so `errors.Is` works as before |
| Recovers from running out of work, or from writing too large an entry | It cannot |

A module is refused if it is over 16 MiB, has over 20,000 functions or one over 256 KiB, uses vector or thread instructions, or imports something that Harbor
lacks. `consumer launch`, `upgrade` and `approve` also refuse one whose compiling takes over 30 s of processor time, or 1 GiB. The message names the limit. The example is 7.3 MB, and compiles in about 4 s.
