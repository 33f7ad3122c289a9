# Nodes accepted transactions that expired when blocks were full of work

Found by an independent tester (a model).

## How it showed

One user sent 1,000 transactions a second of 3,900 units each, with a minute to live. All 30,000 were accepted, and about 16,000 expired.

## The cause

An entry node measured room only in bytes. A leader whose block had run out of work still reported spare bytes, so the node expected many times the true rate.

## The fix

Each node sees for itself that a turn was exhausted, whether of work, results or keys. It then expects only its part of that turn's bytes, and holds twelve such parts. The figure doubles with each turn that is not exhausted.

A lower rate alone would have been enough to refuse what might expire. But that rule serves first comers, while the limit on what is held keeps room for a newcomer.

## Tests

`TestBlocksThatRunOutOfWorkShutTheDoorThoughTheyHaveSpareBytes`.

`TestOneSendersCostlyTransactionsKeepOthersOutOfOneBlockAtMost` demanded that a node accept 13 blocks of work after an exhausted block, which is this bug if all four nodes do so.
It sends the same load, but now demands that some are refused, and hands those to the leader as another member's offer.

## The cost

After such an overload the door takes a few blocks to open fully.

A node learns what a transaction costs only when a block runs it. So a burst of over a minute's work, which all arrives before the first exhausted block is final, can still be accepted and expire. That was read, and not run.
