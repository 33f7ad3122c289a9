# Sending a series in order

## The problem

To keep transactions in order, a caller had to put each one's id in the next one's `After`, and then read a list of outcomes
in which one failure appears many times. A chain that was signed ahead also had to be saved within its two minutes.

## What was chosen

`SendSeries` signs each draft when its turn comes, and returns the receipts up to the first that did not succeed.

The question was how many to keep under way. With one, a series saves one transaction a block. With all, a failure near the
start is expensive: what follows it in the block is saved as failed, and each pays the fee. A fixed number is either slow for
long series or dear for short ones. So the number starts at 64 and grows by one with each success, which doubles it each block,
up to 4,096. A failure then wastes at most 64 fees more than were usefully spent.

On a devnet of four validators with a block a second:

| Payments | Blocks | Time |
| --- | --- | --- |
| 10 | 1 | 0.9 s |
| 1,000 | 5 | 5.0 s |
| 50,000 | 18 | 18.0 s |

A transaction names its predecessor only while that is under way. A ledger forgets an id after its expiry, so a program that
had been paused for minutes could otherwise never go on.
