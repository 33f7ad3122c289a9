# Fair turns

## The problem

The schedule passed over whoever the newest block's attendance left out, and that block's leader chose the attendance. So a
leader could leave out those who stood before itself. With 29% of the power among 13 validators on a devnet, one led 60 of 60
blocks and saved no payment. It could then leave an honest validator out until that one was banned for downtime.

Two things had hidden this. The unit test censored a fixed third, and never aimed. And the simulator's attendance censor
double-signed, as all its forgers did, and was banned within 15 s of an exam. Our first usurper was built the same way and
led 3% of the blocks, which looked like success. So the test now fails if adversaries lead too *few* blocks, as well as too many.

## The schedule

| Option | Outcome |
| --- | --- |
| Keep the line by name and today's stake, and only stop passing over the absent | Built, as a planted bug. A holder that moves its stake before each block led 13 of 16 blocks with 30% |
| Weighted round-robin with credits | Not built. Shares are exact however stake moves, but names of equal power fall due together, so 49 of them lead in a row |
| A lottery from the last block's hash | Not built. The last leader can try hashes until it wins, and nobody knows a leader ahead |
| **A line placed by a hash, and held still** | Chosen. It keeps the golden-ratio walk, whose shares are even over a few dozen blocks |

Ed25519 gives no randomness that its signer cannot choose, so the leader before a draw can always try many. The walk bounds
what that is worth: any stretch is within a turn or two of its share. The gain therefore grows with the number of names and
not with the line's life, so a line lasts 16 blocks for each validator. A fixed few thousand would have made a newcomer to a
devnet wait an hour. Cheats with 30% under a third of the names, who move stake in every block and try 200 parents at each
draw, lead 30.9%, 30.4% and 30.4% among 15, 60 and 150 (`TestMovingStakeAndTryingDrawsBuysLittle`).

The set's hash is in the draw too. With the parent's alone, a provider leader would know the order and could then fit its
stakes to it.

A turn that is passed over is dropped. The old schedule stepped back by a fixed distance, so a dead validator's turns always
went to the same neighbours. Naming leaders three heights ahead and storing the names made the forecast exact, also across a
draw, and removed the forecaster's memory of who was lately absent.

## What a sound schedule did not cure

We expected the schedule to be the whole fix. Then we wrote the framer, which attacks honest leaders' timing. It led 48% of the
blocks under the new schedule.

- **It kept its block from the next leader.** The next leader gets every commit, so we had assumed that it learns of a final
  block first. But without the cheats' commits and its own, the rest fall short of a quorum. It sat silent until it was skipped.
  Now commits of over a third are enough for it to ask the committers. The framer fell to 29 to 30%, also at intervals of 250 and 500 ms.
  We had planned a sign of life that a leader sends while it fetches. That turned out not to be needed.
- **Everyone joined a third's skip at once.** With 30% skipping every honest round, one honest validator's bench was enough to
  make a third. In round 0 a third's skip now only halves the waits, if the leader is present. This replaces no rule, but it is
  what makes "a skip takes a quorum" true. The freeze phase went from 1,651 to 1,660 ms, which is noise.

## What it costs

A dead validator now usually keeps one turn. We feared for the freeze phase, in which seven die at once. But those rounds end
before their blocks are due, and entry nodes also send to the second leader when the first has missed a block.

The p99 of the worst region in the simulator's exam, in ms, as the mean of 8 seeds among 15 validators and 4 among 60:

| Phase | Validators | Before | After | Blocks of a later round, after |
| --- | --- | --- | --- | --- |
| Cut | 15 | 1,416 | 1,412 | 1 |
| Freeze | 15 | 1,856 | 1,660 | 7 |
| Cut | 60 | 1,385 | 1,391 | 1 |
| Freeze | 60 | 1,419 | 1,421 | 6 |

The gain among 15 is probably luck: the fault strikes at a fixed time, and the old schedule had a frozen leader just then. On the
simulator's earlier model, where it had not, freeze went from 1,621 to 1,638 and cut from 1,424 to 1,446.

With 30% of the power, each of the four adversaries leads 25 to 32% of the blocks among 15, 60 and 150 validators:
`go test ./internal/lab/sim -run ThirtyPercent -large -v`. On the old schedule the usurper leads 12 of the first 14.

## Rules that went, and that stayed

The count of lately absent collectors went, since the rota knows who is away. So did the bench in rounds 1 to 3, since a benched
leader misses turns and the rota then passes over it. Against the late leader and the withholder that changed no wait.

We tried removing the bench altogether. Against the simulator's late leader nothing changed (1,373 ms both ways), but only
because that adversary overshoots and is skipped. A leader that is always just inside the timeout builds its block, so no block
shows anything against it. The bench stays for that one.

Every fourth leader still waits for distant validators when blocks are short. They need that for their 5%, and now also to not
be left out of 16 blocks in a row.

## Downtime

Leaving the set closed a downtime window, so one block outside in each window escaped every penalty. Now it pauses the window,
with no end: any limit could be waited out.

Pausing alone would have opened two holes. A validator that left to repair its machine would be reported on its return, with too
few blocks left to reach 5%. And a minority could move a marginal validator in and out of the set, so that it had a seat only in
blocks that they record. One rule closes both: a window ends only once the leaders that left the validator out *since it last
attended* hold over a third. The price is that one which attends between every such group of leaders is not reported. Among 150
equal validators that is one block in 50, where the duty is one in 20. Both need a running node, so it saves a validator nothing.

## Left open

A ledger on older rules must keep the old schedule, to agree with nodes of the last release. A validator that already leads every
block there can put off the move to version 3, which a leader of round 0 has to offer. That was [fixed later](bugs/known-12-minority-keeps-old-rules.md).

## The exact rules of a downtime window

1. A validator's window opens at a block that it misses, and pauses while the validator is outside the set. An unjailing drops it: the update that gives
   the validator its seat again tells the consumers, so an outage after jail has a whole window of its own.
2. The window closes, with no penalty, as soon as the validator has attended 5% of its length.
3. If it runs its whole length instead, it is reported. The report waits until the leaders that have left the validator out hold over a third of the power.
   An attendance clears that list, except in the second half of a window that was never paused.
4. A window that was paused also counts each leader's misses, from 512 blocks before its end. It is reported once those beyond any third of the power reach 256, or half of a shorter window,
   and outnumber the blocks attended meanwhile.

So no minority can report a validator that attends. One that stops is reported after one window, or a little later if the window is too short
for that many leaders to have had a turn. A paused window ends only at a missed block, so a validator that comes back mended is not reported.

An outage is charged at two P's: that of the window's last block, and that of its **onset**. A stray miss can open a window before the outage, so the onset is the first miss after
all that the validator attended in the window's first tenth. Its last block before it loses its seat is never the onset. A consumer puts the onset in its outbox as an entry of its own,
right after the report. A block that was counted before version 4 of the rules is never the onset, because those rules
[did not record which blocks were missed](onsets-before-version-4.md). So a holder who left during such an outage, before the upgrade, does not pay for it.
If the onset's P is no longer liable, the lowest that is, and at which the validator had a seat, takes its place.
Windows that began within `launch_grace`, or that span an unjailing, do not count. Under version 3 of the rules any attendance clears the list, a report proves only
its last P, and one that comes after the unjailing is dropped.
