# Quick blocks among 150 validators

## The question

The goal is a p50 of 300 ms and a p99 of 450 among 150 validators in three regions. [On one machine](giving-way.md#larger-sets-and-cometbft), 50 meet it, and 150 fill its 32 cores.
[The wide exams](wide-exam.md) ran twelve other loaded ledgers on the same cores, and came before the last cures.

Does one quick ledger of 150 meet the goal when processors are not short, and if not, where does its time go?
Fifty met it with 0.64 cores each, so the smallest set-up that can answer has 15 machines of eight cores, with ten validators on each.

Those machines left a second question. Ten validators shared one disk and one tunnel, and a hop within a region took 4 to 7 ms. Only a machine for each validator can say how much of the miss that sharing caused.

Those 150 machines had packets of 60,000 bytes, which flatter TCP's first window. The cures for cuts between regions came after them, and only separate machines had shown that miss.
So the last runs are of the final code, on new machines with packets of 1,500 bytes. They also ask whether 150 validators keep 2 s at 10,000 tx/s while 30% fail, which one machine cannot carry.
