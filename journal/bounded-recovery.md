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

## Each wait in release 0.4.0

| Rule | Why a minority cannot bend it |
| --- | --- |
| **The grid.** Blocks are due every `block_interval`, by the median of the validators' clocks. Each ledger has its own offset, so that one machine's nodes take turns | The median lies between two honest clocks. A node still judges a block's stamp by its own |
| **Patience.** Every timeout is a multiple of 1.25 times the median time from due to final of the last seven blocks, between 200 ms and 3 s. It grows by half with each round, up to 10 s. If most of the others took longer than that to join a validator's skip, the next round starts from that time, which also counts as one of the seven. A collector of skips goes by half of the power, and any other validator by half of the collectors | Faulty leaders seldom have four turns in seven, and seven blocks later those are forgotten. One honest collector ends the wait as soon as the honest have skipped |
| **A node that runs late waits longer.** Its patience is at least eight times the delay of its own timers. That takes effect at once, and for later heights fades by half a second each second | It times only itself, and what a peer can make it do is [budgeted](../docs/peer-protocol.md#what-a-peer-may-cost) |
| **An overdue leader is skipped.** The next table has the waits | Each validator goes by its own timer, and a skip takes a quorum |
| **A leader that has gone is skipped at once.** It has gone if it has no link, has itself skipped, or has said that it is over three blocks behind and not attended since | That is the leader's own doing or its own word |
| **A leader that withholds gets half the wait.** That applies once a validator has the proposal, and has asked the leader twice for a part that it still lacks | An honest leader answers the first request, whatever its helpers do |
| **Silent leaders share one wait.** When a round is skipped, the leaders of the next four speak to everyone. One that does not gets a crossing and half a patience from that round's first skip, or from 400 ms before its end if that is later | Any message of its own clears it. A node that did not hear a leader whose skip is in the certificate blames its own links, and marks nobody |
| **An absent leader must greet on time.** One that has missed the last two blocks, and said nothing since, gets a round trip and half a patience from the start of its round. One missed block is enough if the path to it is broken | Two faulty leaders in a row can leave it out. But any message of its own clears it |
| **A leader that nobody can reach is skipped early.** If the path to it is broken and it has said nothing at this height, it gets a crossing and half a patience from when the search for a carrier has reached its peers. After round 0 it gets no wait, unless its skip is in the certificate or a cut is known | The kernel judges the path, and any word of the leader clears it. A skip still takes a quorum |
| **A third is joined.** A leader or collector joins a skip that at least a third has sent, counting those that have gone. The leader's skip then tells everyone else, or [a collector does](../docs/peer-protocol.md#how-a-round-is-skipped). In round 0, a leader that is present keeps half of its time | No quorum forms without that third, and one of it is honest. The halving covers an honest one whom the faulty have kept in the dark |
| **Beyond a cut, nobody counts as gone or silent.** That holds for 16 blocks after a carrier has shown a validator to be alive but out of reach. It covers each validator whose link has not spoken since, until its own turn has passed without a word | A faulty validator can feign a cut. A dead leader then costs the ordinary wait, once |
| **The bench.** A leader whose last two turns each took over twice the patience is skipped at once in round 0. That lasts 30 s, and twice as long after each further late turn, up to 16 minutes | Each validator keeps its own bench, which never holds a third of the power. A leader that is on time keeps its turn unless a quorum has benched it |
| **Time to gather.** The leader of a later round waits 70 ms for the transactions that were held up, and the next height's waits 140 ms. Both shrink with an interval under a second | It is a constant, and follows only a quorum's skip |

| A validator sends *skip* if | After |
| --- | --- |
| The leader sends no part | 250 ms, or a quarter of a longer interval, and then one patience. This can be before the block is due |
| The proposal does not come | One patience from the due time |
| A proposal gets no certificate | Three times the patience, or half of that if the leader has gone |
| The block is invalid, is stamped too far from the clock, or is not that of the validator's lock | No wait |

A validator adds its round trip to the leader, up to 400 ms, and up to twice its patience while it is still busy with the block itself.
A leader gives up its own turn for want of links only if they reach no more than a third of the power. A halted ledger without a packet runs no timer.
Nor does one whose newest block is over `clock_allowance` ahead of most clocks, as after they have been set back: it waits until they reach that block.

The next leader needs the last block in time, and does not rely on that block's leader for it. Every validator sends it
its commit. Once those hold over a third of the power, it asks two of the nearest committers for the block and certificate
that it lacks, or one if the parts may still bring the block. It then asks two more at a time, until it has both.
