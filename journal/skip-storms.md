# A slow height that makes the next one slower

With the meter of the run queue gone, 1,950 nodes on one machine [collapsed in most runs](one-machine.md#without-the-meter-of-the-run-queue). One attempt at a cure had
[shown no gain](overfull-machine.md#the-same-collapse-on-separate-machines), because nobody had counted that machine's messages.

## Method

We ran `scripts/one-machine.sh full --consumers 7` on 14 cores of a Zen 5: 1,200 nodes, which just fit. A patched build counted each message by its kind and by the function that sent it,
and each skip by its reason. Other work ran on the machine's other cores and shared its disk.

Left alone, the network ran at full pace until some hiccup, so a run's outcome was luck. Two cases repeat better. In **blackout**, all packets are dropped for one second
under load. In **overfull**, eleven ledgers run on the same cores.

## What the counts showed

A block takes about 2,200 messages. A skipped round takes 22,350 for its skips alone, and the machine handled about 60,000 a second. So when all ledgers skipped together, as they do after
any hiccup, that took three seconds. The patience was 200 ms, and the next round was skipped too. Six more things then grew with the delay:

| What | Cost at its worst | Now |
| --- | --- | --- |
| A skip that came after its round's certificate was taken for a repeat, since the certificate had put it in the tally. It was answered with that certificate | 130 MB/s | Only a skip that asks is answered |
| A lock went with every skip, to everyone | 65 MB/s | To the next leader and eight others |
| A repeated skip went to everyone | Not counted apart | To eight, which it asks for certificates |
| After 4 s of stall, a roll call asked every validator for its status, so that the explorer could name the frozen ones | 13,000 questions a second, and 83 MB/s of answers | Eight at a time, and only once the node has given up on the round |
| A question stayed open for its height, so everyone came to send each certificate to everyone | 170 MB/s | The newest eight stay open |
| A greeting 150 ms late set off a search for a carrier, however slow the network was | 7,000 searches a second, and rides on sound links | The wait is half the patience |

The roll call and the open questions were both new since `0438178`. Each had been tested on a network with time to spare.

A second fault made rounds fail needlessly. A leader that had not spoken since the last round's first skip was given half a patience from then. When skips take seconds that
time has passed, and a third of the live validators have not yet been heard. The wait now starts no earlier than 400 ms before the round's end.

## Each step's gain

Figures are the slowest ledger's blocks a second and the worst p99 in seconds, one pair for each run. Runs of one build differ by half.

| Build, each with the changes above it | Blackout | Overfull |
| --- | --- | --- |
| `bae3bbe` | 0.07 and 37 | |
| No answer to late skips; locks and repeats to a few. With no blackout it gave 0.07 to 0.10, against 0.03 | | |
| Patience is eight times the node's own timer delay, which fades by a quarter at each timer | 0.07 and 36 | 0.40 and 7 |
| That fades with time; the silent leader's wait | 0.47 and 11 | 0.07, and a third unsaved |
| No roll call; eight open questions; the search waits half the patience. Kept | 0.77 and 10; 0.67 and 12; 0.57 and 12 | 0.30 and 17 |
| The same without the timer delay | 0.50 and 19; 0.23 and 25 | |
| The kept build, with skips sent only to the coming leaders once the patience is over 800 ms | 0.57 and 9 | 0.53 and 6, but no round was skipped |
| `0438178`, with its meter | 0.90 and 4.6 | |

So the network now recovers by itself, in 12 to 20 s, and the old meter still did better. [The runs of 1,950 nodes](timed-in-turn.md) are from another machine.

## Why a new rule

The timer delay is one rule more, and it does the meter's job. Patience that is learnt from blocks or skips comes too late, because the first storm has begun before either ends. Unlike the
run queue, a node's own delay is right under a container's limit, no peer can report it, and it is forgotten within six seconds.

It costs little where machines have time. These are means over seeds of the worst region's p99 in the simulator, in ms, at `bae3bbe` and `d275f1a`. The second also has
[four cures for cuts](random-exam.md#one-seed-that-passed-by-luck).

| Case | Seeds | Before | After |
| --- | --- | --- | --- |
| Calm, six ledgers on two cores | 36 | 1,353 | 1,352 |
| The same: 30% freeze | 36 | 2,101 | 2,141 |
| The same: three frozen leaders | 9 | 2,305 | 2,294 |
| The same: a region is heard again | 9 | 2,675 | 2,591 |
| A cable is cut, six ledgers on one core | 18 | 2,948 | 2,639 |
| Withholders | 9 | 2,839 | 2,893 |
| Overload: saved a second | 18 | 9,320 | 9,478 |

## What a review found

A reader who had not written the change tried it on sets of 150, and found three faults. All were cured after the runs above.

| Fault | Cure |
| --- | --- |
| The roll call had been deleted outright. With 51 frozen, a node named only 26 to 40 of them after 15 s | It asks eight unheard validators at a time. One that freezes in the middle of a stall can still go unnamed for over a minute |
| With 60 alive, a stalled ledger was readable for 41% of its first 30 s, against 99%. The repeats to everyone had hidden that a wave of questions to frozen peers looks like a cut | Those who owe an answer are asked last, which gives 90%. With half alive it was never under 99% |
| A repeated skip's request lasted for the whole height, and so went round the limit of eight | It counts among the eight |

## What was not chosen

**Collecting every skip,** as other votes are collected, would remove the cause that is left. But a skip from all to all is also how validators learn who is dead, that a third has
given up, and that they are not cut off. Without it each dead leader in a row costs another crossing, and the freeze has only 100 ms to spare. We did not build it.

**Collecting only slow skips** keeps all that on a fast network. It is the table's seventh row. Most skips are sent in the first storm, while the patience is still short, so it gained too little for one more rule.

## Wrong guesses

- **That the lock was the cause.** It was the largest item by arithmetic, and fourth by count. Removing three items gained next to nothing while the other three remained.
- **That one good run was a cure.** The third row's first run made 0.97 blocks a second. It had met no hiccup.
- **That a delay should fade with each timer.** Even in a storm most timers are prompt, so it was forgotten within a second.
