# Faults that cost one short delay

## The problem

At `5d3b21d` a region with 23% of the power, back from a cut of 20 s, made the other regions' users wait 13.8 s. Its backlog filled the large validators' cores,
a round timed out, and the next leader began again on a larger block. [The simulator with costs](simulated-costs.md) gave 13.4 to 14.7 s on three cores before anything was fixed.
A leader that was alive but late made its blocks take 3 to 5 s for ever, and one peer that repeated a forward could get an honest validator banned.

## How large a block may be

| Design | Simulator, 13 ledgers, users in A and B after the return: p99 on the worst ledger |
| --- | --- |
| `5d3b21d`: no bound but the ledger's | 13.4 to 14.7 s on three cores; 5.2 to 12.7 on four |
| Start at 1 MiB, double when quick, cut when slow (`2f905f4`) | 22.1 s on three cores |
| And grow only into a share of the idle cores; check a backlog only as fast as the block takes it | 8.6; 3.2 on four |
| And serve those who are behind within a share of the idle cores | 5.0; 3.0 |
| And keep a tenth of each block for its last part (`ca05f7c` holds these three) | 4.7; 1.29 |

These are one seed each, at the costs of `5d3b21d`, where a validator is 2.0 cores busy when calm.

**Feedback from lateness alone was worse than nothing.** It is how TCP finds its rate, and we expected it to be enough. But all 13 ledgers get their backlog in the same
second, each takes its first 1 MiB, and the machine is asked for 3.5 times its load before any has seen a slow block. No ledger can tell from inside whether it is alone.
So a leader reads the machine's idle time, and a block outgrows the last by an equal share of that, or one in proportion to what it uses. A ledger that is alone still grows threefold with each block.
A low fixed start would also have worked, but would spread an idle ledger's burst of 5,000 over three blocks.

The last row was a plain bug, found because the p99 stayed at 3 s while no gap passed 1.6: a backlog took all the room before the due time, so the last eighth of each second missed its block.

**Who goes first.** Sharing a full block evenly among entry nodes hurts the busiest honest one, whose 140 transactions a second are above an even share. Expiry hints at age, but the sender
chooses it. The shortest queues now go whole, within three quarters of the room, which needs no claim from anyone.

We did not lower the priority of threads that serve or snapshot. The Go runtime stops every thread for a collection, so a starved one would hold up the votes. They rest between steps instead.

## Dead and late leaders

A leader sends something every 250 ms, so most deaths are skipped before the block is due. Timeouts follow the median of the last seven blocks, which under a third of the leaders cannot move;
the old ones followed the last block, which is how a late leader stretched them. A node that is about to skip first sends its transactions to the next leader.

On machines, `2f905f4` still had a gap of 2.2 s and a p99 of 3.2 s when 30% froze. Each skipped round halved the block, so the fourth leader took 1,860 transactions and left the rest. A round
now counts as slow only if its leader was alive.

A late leader is benched by each validator for itself. A bench in the ledger's state would need a proof of lateness, and there is none. Skipping two dead leaders in one step was rejected: it
saves 170 ms in about one freeze of ten, and rule R1 rests on a validator signing only at the position that a certificate opened.

A leader whose block is invalid or badly stamped first kept its round for a timeout, and the bench covered round 0 alone. With 30% of the power cheating so, p99 reached 3.7 and 4.3 s
when several led in a row. Skipping those at once gave 1.8 and 1.6 s.

## Helpers that withhold

With 7 of 15 validators withholding (30% of the power), the old engine's p99 was 27 s and the first stream's had no end. The waits before asking another helper were a share of the patience, so
slow blocks made withholding dearer, which made blocks slower. Capping them gave 3.5 to 7 s. Marking a helper as bad for a minute did little more, since honest far ones got marked too and then
nobody was left to choose. A score, twice the spare shards while many are doubted, and answering requests for the previous block's shards gave 2.0 to 3.0 s.

## Budgets

A budget that only drops messages still pays to decrypt them, and one that only stops reading would delay an honest peer's votes in an overload. So there are two levels of debt. Charging
after the fact let a peer queue 5 MiB of copies first; a forward is now charged when it arrives and refunded for what proves useful.

One budget for each key let a second process with a validator's key get the real node held back: its clients' p99 went from 1.1 to 6 s in the hostile scenario. A key now has two.

## The returning region

With `ca05f7c` the others' p99 was 1.6 s, but the region's own users needed 13.8 s. The traces showed two waits. For 5.8 s nothing arrived: the far side still held links that were dead at the
near side, and refused new ones as duplicates. Links now end after 5 s without an acknowledgement, and a knock makes the old link show whether it is alive. Then blocks came one a second, because the only peers
known to hold them were the few that had sent shards, and those were resting. A peer that was level when it last spoke is now taken to hold what a third of the power has passed.
