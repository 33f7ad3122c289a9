# A module could make a block last three times its bound with subnormal floats

Found by a model, which ran `BenchmarkSlowest` on an Intel Xeon (Emerald Rapids). The prices had been tuned on AMD's processors.

## How it showed

A chain of divisions of a subnormal float made a transaction's fuel last 16 ms, where the bound is 10. A chain of products, which nobody had written, made it last 28 ms.
That is 7 µs for a unit of work, so a full block took 2.1 s.

## The cause

Intel's processors handle a subnormal operand in microcode, for about 50 ns. A product costs 16 fuel.

## The fix

The rewritten code counts the instructions that compute a float. From version 7 of the rules, each adds 64 fuel to what its transaction counts for in the block.
Both chains now take 1.5 µs for a unit of a block's work.

A higher price of the instruction would have been simpler, but would fail transactions of launched modules that succeed today, and need two compiled forms of each module.
Flushing subnormals to zero would change results.

The count changes the machine code, which showed a second fault. A seal did not say which rewriter its code was from, so after an upgrade a confined node would have
compiled its module twice at every start. That was read, not run. Seals now carry `rewrite.Version`.

## Tests

`TestABlockPaysMoreForFloatsOnBothEnginesEvenIfTheCallIsStopped` and `TestMachineCodeOfAnotherRewriterIsCompiledAgain`.

## What remains

One such transaction still takes 28 ms, and a query or a check at admission is as much slower. `EveryBlock`, `OnArrival` and `OnReturn` are not repriced, so they can take about three times their 50 ms.
