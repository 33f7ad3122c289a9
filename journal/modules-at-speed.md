# Modules at 10,000 transactions a second

## The problem

A ledger of `items` as a module held 1,750 tx/s of its mixed load, with a quarter of a core in use. Its limit was 300,000 units of work a second, which is
[what a slower validator can run of the worst module](bugs/slow-module-bans-slower-validator.md). The goal was 10,000.

Unless marked, figures are from an Intel Xeon (Emerald Rapids) that other work shared, where one binary's time varied by half from run to run. The module was built by release 0.5.0.

## The roofline

These are for one transaction of the mixed load in `BenchmarkItems`, on one core. It enters the module twice, for its check and its handler.

| Part | Time, µs | Units of work |
| --- | --- | --- |
| The module's machine code | 32 | About 60, with the calls of the host |
| Finding and clearing its marks, and the reset | About 5 | About 100, for the memory and code that it touches |
| Crossings, and the node's side of the calls | About 7 | |
| What native code also does | 4 | 6 |
| **All** | **40 to 55** | **168** |

| µs for a unit of a block's work | Honest | Worst module found | Gap |
| --- | --- | --- | --- |
| Version 6 of the rules | 0.3 | 7.0, [by subnormal floats](bugs/subnormal-floats-outlast-their-fuel.md); else 1.9 | 23, or 6 |
| Version 7 | 0.6 | 1.6 | 2.7 |

So one core could run 20,000 tx/s, and the limit allowed 1,786. Resets, copies and crossings are a quarter of the time, and removing all of them would have gained no transaction.
The machine code is eight times native code, and [only another compiler would change that](cost-of-a-module.md). So the work went into the limit.

## Warm marks

A call pays for fetching all that it touches, as if every cache were empty. That is 60% of an honest call's fuel. But the calls of a block touch the same few hundred KiB.

A block now keeps the union of its calls' marks, and gets back fifteen sixteenths of the price of each read or piece of code that is already there, less 2 units a call. The union is emptied
when it outgrows what one call may touch at the low price, and when a call is stopped. An honest transaction then counts for 78 units in place of 168.

Only the block's count changes. A transaction's fuel, its budget and its result are as they were, so launched modules gain without a rebuild, and one compiled form serves all versions of the rules.
`BenchmarkSlowestWarm` has seven modules that try to abuse the refund, one by emptying the cache with copies that leave few marks. The worst takes 0.9 µs a unit.

| Other option | Why not |
| --- | --- |
| Lower prices for all | The worst module gains as much |
| A free allowance for each call | [It failed before](bounding-a-module.md): each call chases through another part of the memory |
| A footprint as a list of single marks | Built first. Finding and refunding them took 18% of a block's time. Words of 64 marks take about as long as counting them did |

## Room that follows the validators

No price can close the gap that is left, and no rule can read a clock. But leaders already size a block's bytes by the time that a quorum's last blocks took. So the room for work grows with the bytes:

- Every turn has 300,000 units for each second, as before.
- It has 2 units for each byte, if that is more. So a window of under 150 KB brings back the old limit.
- That ends at twice the last turn's work, or half its room, and at 1,200,000 units. A faulty leader can so take only twice what the others have lately given.

This adds one cell of state, which an idle ledger never writes, and no timer or message.

| Other option | Why not |
| --- | --- |
| The leader stops when its time is up | It deals a block before it runs it, and voters run it meanwhile. They would have to undo |
| A limit that leaders vote up and down | It needs a field in the block and a second gauge, to learn what the window knows |
| Fall back to the old limit while anyone is absent | Among 150 validators someone always is |
| Excuse absence in heavy turns | The busiest ledgers would punish no downtime |
| Count only the longest chain of conflicts | A validator with one core would have to run it all |
| No doubling, or growth by three | With a faulty third of leaders and the worst module, a validator at three quarters of the speed has no slack left, by calculation |

**The doubling has a price.** A load that jumps from nothing to 10,000 tx/s in two seconds had a p99 of 1.43 and 1.69 s over its first step. On a slower AMD EPYC, where a transaction takes 85 µs,
it had 1.67, 1.73 and 4.0 s, the last while the processors waited 54 s for their host. A steady load was not timed there.

## Several cores

A call's result depends only on its input and on the host's answers. So a window of 256 transactions is guessed on up to four cores, each on the state from before the window, and a tape records each call's
questions and answers. The run in order then puts those questions to the real state. If every answer and every charge is the same, the module is not entered. At the first difference it runs again, and is brought to that
point by the transcript that already served [the interpreter's second try](sandbox.md).

The real state is thus changed only by the code that changed it before, in the same order, and a guess needs to be nothing but likely. Conflicts are of answers and not of keys: a thousand payments to one account
all hold, since each is answered "done". Block-STM, with its sets of keys and versions, would have needed a concurrent state, and seen a conflict in every fee.

Wrong guesses may add an eighth to the work of blocks, and then guessing pauses. With one core there is none.

| µs for a transaction, three runs | 0.5.0 | One core | Two | Four |
| --- | --- | --- | --- | --- |
| Mixed: wall time | 40 to 73 | 46, 54, 87 | 46, 47, 53 | 25, 31, 32 |
| Mixed: processor time | 40 to 76 | 46, 54, 87 | 82, 83, 94 | 72, 90, 93 |
| Each depends on the last: wall time | 39 to 69 | 44, 49, 80 | 68, 73, 75 | 57, 63, 72 |
| On the EPYC, mixed: wall time | 85, 95, 124 | 85, 85, 89 | | 36, 39, 43 |
| On the EPYC, mixed: processor time | 86, 95, 123 | 85, 86, 89 | | 113, 124, 133 |
| On the EPYC, each depends on the last: wall time | 85, 90, 119 | | | 86, 100, 102 |

Four cores are 2.3 times as quick on the EPYC, for 40% more processor time: the host's calls are made twice, and the cores may be threads of one. Two gain little on the Xeon.
The EPYC's runs keep an instance with the core that last used it. In the one undisturbed run that took 122 and 125 µs of processor time to 113 and 114.

`TestBlocksThatAreGuessedOnSeveralCoresEqualThoseRunInOrder` compares headers, results and work under heavy conflicts, and `TestATapeGivesWhatTheModuleWouldHoweverWrongItsGuess` guesses on another ledger's state.
They failed when the comparison of replies, of charges or of the starting fuel was taken out.

## On real processes

Three validators had three cores each, with 200,000 accounts and steps of 8 s. The limit is a p99 of 1.5 s, and every audit passed.

| Program | Held, tx/s | p99 there, s | Cores a validator | Broke at |
| --- | --- | --- | --- | --- |
| 0.5.0, two runs | 1,750 | 1.21, 1.46 | 0.21, 0.24 | 2,000 |
| 0.5.0 on the EPYC, with eight cores each, three runs | 1,750 | 1.38 to 1.41 | 0.29 to 0.36 | 2,000 |
| Warm marks alone | 3,500 | 1.11 | 0.35 | 4,000 |
| Growing room alone | Not found: it broke on its first step, a jump to 5,000. Its limit is 7,100 | | | |
| Both, on one core | 7,000, for one step of two | 1.23 | 0.64 | The second step had 4.8 s, which was not traced |
| All three | 13,000 | 1.19 | 1.31 | 16,000, at the hard limit |
| All three, 10,000 for 64 s | 10,000 | 1.43 in the half with the jump, then 1.14 | 1.13 | |

Those ran before blocks were [sized by processor time](../internal/engine/flow/cores.go). After that change the machine was never quiet, and **the table has not been repeated.**
Three runs had work of a low priority beside them. In the one that recorded it, that took 2.3 of each validator's three cores. Two held 5,000 with a p99 of 1.22 s, and had 2.0 and 3.6 s at 10,000; the third had 1.8 s at 5,000.
At 10,000 the recorded run saved 9,000 a second, and its blocks were run 33 ms after their stamp. So the window bounded them, and not the limit of work.

## Hostile modules

Four validators had one core each, and one was stopped for a quarter of the time. The downtime window was 40 blocks. Transactions were padded to earn the most work, and offered at 1.3 million units a second for 100 s.

| The module | Blocks | The slower validator's lag, at most | Banned |
| --- | --- | --- | --- |
| Always slow | One a second, after the first twenty seconds | 1 block | No |
| Slow in every second turn, and else only declares its work | One in 4 s | 2 | No |
| Slow in every fourth | One in 2.5 s | 4 | No |

A module that switches gets the hard limit for its slow turns, whose rounds then probably fail until the window has shrunk. That slows only its own ledger, which it could as well stop. No faulty leader was run.
These runs too are from before the new window. The module of [the first bug](bugs/slow-module-bans-slower-validator.md) got nobody banned under either.

## Wrong guesses

- Handlers on several cores were expected to be the main gain. The limit was, and no number of cores could have moved it.
- A leader could deal operations whose checks fail, for which no block pays, until its bytes ran out. That was so in 0.5.0 too. A block now stops reading after a turn's work of those. The first version counted each
  as the dearest check, so that 150 operations left over from an upgrade would have ended every block.
- The allowance for wrong guesses was first earned by work before its refund, of which a module can have sixteen times the limit.

## What stands in the way

- The hard limit, at about 15,000 of these transactions a second. It is also the longest block that a module which turns hostile can make: 1.9 s as measured, and 3 s by the prices.
- A validator that is far slower than the quorum, or has far fewer cores, can now fall behind a busy module, as it can behind a busy native ledger. The old limit covered any validator with three quarters of a core.
- A node spends about 100 µs on a transaction, of which 48 are the module's machine code.

## With the steady window

The climb was run once more at `dd42415f`, after [the new window](one-steady-window.md), with three validators of three cores of an Intel Xeon (Emerald Rapids). It held 10,000 at a p99 of 1.14 s and 13,000 at 1.20 s, and broke at 16,000 with 1.74 s. The audit passed.
