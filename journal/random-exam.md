# One schedule of faults, and a random exam

Release 0.1 passed the faults that its exam knew: a validator cut off, 30% frozen, a region cut off. On 150 machines, a cable
between two regions, a one-way cut, wrong clocks and a burst then cost 4 to 30 s each. The simulator could show none of them, so any cure
would have been tuned on runs of 25 to 200 core-hours, and to one more fixed list. The aim was to reproduce those misses on the
unchanged engine first, and then to have a search find the next ones.

## The unchanged engine

This is the engine of `0438178` under the simulator of `767175b`. Figures are the p99 in ms on the worst ledger, from the least to the
most of seeds 1 to 3 and of the regions named. Each command begins with `harbor-lab sim exam`.

| Case | On machines | Simulated | Flags |
| --- | --- | --- | --- |
| A and C lose each other: users in A and B | 2,927 to 6,100 | 2,575 to 4,079 | `--ledgers 6 --cores 1 --phases cable-cut,healed:15s` |
| The same: users in C | 26,239 to 32,000 | 47,871 to 49,407 | |
| That heals: all users | 5,800 to 9,300 | 9,663 to 25,727 | |
| The same cut with one ledger on four cores: A and B | | 1,175 to 1,191 | `--phases cable-cut,healed:15s` |
| The same: C | | 6,495 to 6,527 | |
| B is not heard: users in A and C | 2,751 | 2,223 to 2,383 | `--ledgers 6 --cores 2 --placement far --phases unheard,healed:20s` |
| B is heard again: users in A and C | 4,671 | 1,335 to 2,943 | |
| 30% of clocks are 0.7 s behind | 1,927 | 1,543 to 1,759 | `--phases wrong-clocks,rest,burst:10s --burst 20000 --scale 100` |
| 20,000 tx/s ten seconds later, in C | Blocks stay small | 5,087 to 6,623 | |
| The same burst with no clock touched, in C | | 1,623 to 1,911 | Without `wrong-clocks` |
| Twelve validators lose a quarter of their links | 6,300 | 11,135 to 23,167 | `--validators 12 --phases links-cut` |
| Quill jumps to 50,000 tx/s, in C | 8,300 | 6,719 to 7,807 | `--ledgers 3 --phases burst --scale 100` |
| The same: the other ledgers | | 1,215 to 1,319 | |
| Seven validators on two cores are offered 36,000 tx/s: saved a second | 2,100 | 1,866 to 2,686 | `--validators 7 --placement one-machine --cores 2 --host-cores 22 --rate 12000 --scale 60 --impatient --phases calm:15s,overload` |
| The same: blocks a second | 0.43 | 0.20 to 0.27 | |
| The same: time to a refusal | | 51,711 to 55,295 | |
| Other work fills the machines, in C | | 11,135 to 14,911 | `--phases other-work` |
| Three frozen leaders in a row | | 1,951 to 2,063 | `--placement far --phases leaders-freeze --rate 1000 --scale 10` |
| Blocks of 500 ms, in C | 831 | 835 to 847 | `--block-interval 500ms --cores 1 --scale 20 --phases calm` |
| Blocks of 250 ms | 1,471 | 493 to 735 | `--block-interval 250ms --cores 1 --scale 10 --phases calm:20s` |
| The same with 150 validators and dearer messages; seed 1 only | | 1,375 to 1,471 | Add `--validators 150 --scale 4 --placement far --message-cost 300us` |

Three rows were fitted, so they show that a mechanism exists and do not predict its size. The two cuts between regions hurt the
other users only on busy machines, and six ledgers on one or two cores were chosen from the three settings tried for each. A region's
return on two cores missed 2 s on one seed of three; on one core it gave 9,407 and 15,551 ms on seed 1. Short blocks fail only
with all 150 validators and a message at nine times its usual price.

The random exam fails on 37 of seeds 1 to 100, all by Waits and four also by No mark. No promise of safety broke. A seed took 6.3 s of one
core, and 91% of all transactions had a bound.

## Decisions

**A schedule is lines of text,** since a failure is cut down by deleting lines. It holds only phases and faults. The network stays in flags,
because hosts and the simulator describe theirs differently. Both exams play it. `scenario` and `witness` do not: their faults wait on the
network's state, such as a wiped node's return or an offender's seat, so a format of fixed times would have added code to them.

**Cuts act as under TCP.** The storms' one-way cut leaves the other direction whole, which no connection does once its acknowledgements
stop. The storms keep their model, which is harder on safety, and with it their seeds.

**Prices are those of the released engine.** The old ones were of `5d3b21d`, and came to 34 µs a payment before its bytes. Seven validators on two cores
could not have held 12,000 tx/s at that. [simulated-costs.md](simulated-costs.md) has the new ones.

**Each transaction has its own bound.** One bound for a run must allow for the worst series of faulty leaders. With 30% faulty, four in a row
come once in 120 turns, which would put the bound near 10 s and hide most of the table above. So a transaction is allowed only the
faulty turns that it met. The schedule alone says who is faulty, and the engine cannot earn time by skipping a sound leader.

**No mark is judged against a second run.** The wrong clocks' mark is invisible at 2,000 tx/s, where the next phase is back at 1,353 ms at most. So
the ending has a probe, and a burst has no exact bound. Probing before the faults in the same run would itself teach the engine a size of
block. The second run costs about a third of the time.

**A flush is a step, but a job still runs whole.** Suspending a job at its flush would need a coroutine, and would hang the simulator
whenever another call wants a lock that the job holds. So a flush only takes its turn at the disk, and checks that its job has shown no
new block yet. A planted `Commit` before `Save` is caught by seed 1 at the first block.

## Is the judge fair?

With their faults deleted, 79 of 80 drawn exams passed on the engine of `750a621`. The other had withholders with 23% of the power,
and broke Waits in the probe. It also broke No mark, though neither run had a fault: withholders do harm outside their own turns, and more in one
run than in another. With adversaries, a p90 within the plain bound is therefore no mark now.

At `f1af6e3`, 29 of 80 seeds failed, and each was cut down by deleting faults. Twenty-seven came down to a partial cut, alone or with one other fault.
The other two were the judge's own mistake: two adversaries pick other validators at the founding than the exam had named, so it took cheats for
sound leaders. With that mended, 69 of 70 exams with adversaries and no faults passed, and the one was the withholders' again.

## What the search found

At `2e15c96`, with the window and the way round a cut in place, 13 of seeds 2000 to 2399 failed, all by Waits. We read each one's
messages in order. Most came down to one thing: a cut began in the middle of a round, and a validator then waited for a timer although a peer held what it needed.

| Seeds | Cause | Cure |
| --- | --- | --- |
| 2092, 2138, 2244 | A validator was left in a round that had ended. It asked once, a moment too soon, and next asked a second later. A certificate of an earlier round went to nobody | A request for certificates lasts for its height, and covers every kind. One that comes after the height gets its commit certificate |
| 2106, 2337 | With a bare quorum and links cut at random, nobody heard all the skips. They went round the cut only when repeated, a second later | They go with the first questions, a round trip after the skip |
| 2317 | A node had the certificate, and asked its neighbours for the block. They were beyond the same cut | It first asks whoever sent the certificate |
| 2256, 2287 | A validator that had just caught up passed its turn, and said so only when the block was due | That rule is deleted |
| 2271, 2381 | Parts that a cut or a withholder had made late halved the window | [Below](#late-parts) |
| 2138 | Each side of a cut took the other's leaders for dead, and skipped them at once | A node that heard from no more than half of the power takes nobody for dead. A quiet leader is sought through carriers at once |
| 3521 | After an outage a round's timeout was 10 s. No quorum was left in it, but during a cut nobody counted as gone | Whoever's turn has passed without a word counts as gone there too |
| 6099 | A node's own thin link made every peer seem slow, and it then asked none of them for blocks for 9 s | If all have failed, each is asked again after 2 s |

Two more came from machines. If a cable is cut while the next few leaders are all in the region between, nobody misses a leader and so nobody rides. The far region's
own collectors then get no quorum, and each block reached it 0.3 to 0.8 s late. A validator whose nearest collectors have failed now also asks the leader, for six heights.
That took `--validators 30 --ledgers 3 --cores 2 --scale 100 --placement far --phases cable-cut:6s` from 3,405 ms to 2,056, over eight seeds.

And a region fell silent 12 s after a cable had healed, and its leaders got 0.7 s each, where they should share one wait.
We infer that the old cut still excused everyone's silence. It now excuses only those whose link has not spoken since it was found.

Any change to the engine shifts every later event, so a seed that passes proves little. Each cure has a test of single messages that fails without it, most in
`internal/engine/stuck_test.go`. The first four rows and the window went in together, so they have no figures of their own. These are the mean over some seeds of the p99 in ms,
in the worst region that reaches a quorum. The last cure came after them, and the last two rows are of earlier builds:

| Case | Seeds | `2e15c96` | With the cures |
| --- | --- | --- | --- |
| Region B is heard again: `--placement far --phases unheard:12s,healed:10s` | 4 | 2,643 | 1,347 |
| `--placement far --phases cable-cut:15s` | 6 | 1,796 | 1,672 |
| `--validators 12 --phases links-cut:20s` | 8 | 1,804 | 1,790 |
| Three frozen leaders | 6 | 2,079 | 2,156 |
| `cable-cut:10s` with `--ledgers 6 --cores 1` | 30 | 2,642 | 2,782 |
| Overload: saved a second | 20 | 9,864 | 9,704 |

The last three rows are within the spread between seeds, but all lean the wrong way. At `27af074` ten seeds gave 2,588 ms and 9,416 a second. A node that is stuck now gets more certificates, which a full machine pays for.

### Late parts

A receiver cannot tell full links from a leader that holds back its parts, or from a cut. But it can see its own uplink. Late parts now count only if its own messages
to over half of the power are queueing too. That replaced two exceptions, for small blocks and for skipped rounds.

| Late parts halve the offer | Withholders at 6,000 tx/s: p99, mean of 4 | 20 Mbit/s and 25,000 tx/s: saved a second, mean of 3 | 45 validators, 50 Mbit/s and 20,000 tx/s: the same, 2 seeds |
| --- | --- | --- | --- |
| Always, with the two exceptions | 5,931 ms | 995 | 1,575 and 9,433 |
| Never | 3,115 | 482 | 2,625 and 3,708 |
| In the second late block in a row | 2,967 | 482 | |
| But not below what has come on time | 3,191 | 868 | 3,283 and 12,391 |
| If the uplink is full, with no exception. Kept | 3,115 | 2,506 | 8,516 and 10,775 |

### What failed

| Tried | Outcome |
| --- | --- |
| A block whose place on the grid has passed follows its late parent at once | It cured two seeds and gained nothing in the named cases. Blocks of 250 ms among 150 validators took 755 ms against 719 |
| The same, only after a skipped round | Under overload 9,376 a second were saved, against 9,704 |
| Asking twice as many collectors each time that a certificate is overdue | No gain, and one run in ten on busy machines took 14 s |

## The second search

At `bae3bbe`, 6 of the 500 seeds from 6383657307581530 failed, and 7 of the 500 from 700000, all by Waits. We read the messages that the late entry node sent and received in twelve of them.
Seed 700052 is classed by its schedule alone. A seed of three digits stands for one of the first series.

| Seeds | Cause | Cure |
| --- | --- | --- |
| 542 | The link died after the leader's greeting. Nothing more was expected of it until the proposal, so the transactions missed that block too | A validator also seeks a carrier when the next part is overdue. A later part from a carrier counts as news |
| 569, 700077 | A validator that a bare quorum needed lacked shards. It asked only its neighbours and the leader or carrier, who lacked them or were gone. Others had them | From the third request on, three validators at all distances take the neighbour's turns. In 569 the round is still too slow |
| 566, 700052, 700290, 700339 | A validator restarted while its own links reached no quorum. It follows the blocks, but neither signs nor serves until the cut ends | None: see [below](#what-is-left) |
| 700087 | The cut began as the proposal left, and no collector got a quorum's votes. The round timed out | None. This is [seed 1023's kind](a-way-round-a-cut.md#what-is-left) |
| 686 | A rider left an honest carrier, which had come too late for its first block, for a withholder. It then asked withholders for a block, 1.1 to 1.5 s each | None kept |
| 700485, 536 | One leader after another was beyond the cut, and each search for a carrier ended after that leader's block | None |
| 700143 | At 500 ms a block, a node fell a block behind as the cut began. It sought no carrier for heights that had ended, and its region's leaders lost their turns | None |
| 758 | A burst on one core, with a bare quorum and one validator as the only way between two regions | None |

Failures are too rare to compare two builds by. So a temporary change to the draw gave short exams that begin with a partial cut, and each was scored by its worst wait as a share of the bound.

| 700 such exams | Mean of the worst share | Exams over 0.8 | Over 1 | Failed |
| --- | --- | --- | --- | --- |
| `bae3bbe` | 0.612 | 76 | 13 | 4 |
| Seeking when the next part is overdue | 0.597 | 52 | 7 | 5 |
| And a draft of asking afar for shards | 0.593 | 47 | 4 | 3 |

The first step is four standard errors, and the second two. The named cases did not move beyond the spread between seeds. These are means of the p99 in ms on the worst ledger, in the worst region that reaches a quorum:

| Case | Seeds | `bae3bbe` | With both cures |
| --- | --- | --- | --- |
| `--ledgers 6 --cores 2 --scale 100 --placement far --phases calm:3s,cable-cut:5s` | 16 | 2,240 | 2,226 |
| `--ledgers 6 --cores 1 --scale 100 --placement far --phases unheard:10s,healed:8s`: heard again | 16 | 4,453 | 4,422 |
| `--validators 12 --phases links-cut:15s` | 8 | 1,730 | 1,772 |
| Withholders at 6,000 tx/s | 8 | 2,667 | 2,431 |
| Seven validators on two cores, overloaded: saved a second | 8 | 9,067 | 9,229 |
| Six ledgers on one core, overloaded: saved a second | 24 | 7,479 | 7,205 |

The last row leans the wrong way, by 1.2 standard errors. A calm network now has a few false alarms: 15 validators in the far placement sent 84 `Seek` messages in 30 s, where they had sent none. None led to a ride.

| Also tried | Outcome |
| --- | --- |
| Sending a later round's leader what had already gone to the next height's | No gain, though 569 and 700087 have such transactions |
| Sending on what a block lacks once it has been run, and not when it is final | No gain |
| The same, once the leader turns out to be beyond a cut | No gain |
| Not doubting a carrier that came after the proposal | No gain |
| Asking peers that are a height ahead for the certificate, before fetching the block | No gain |

**A region that is heard again** costs the others 4.4 s in the case above. The median machine then uses 0.89 of its core and the busiest 0.99, and blocks take up to a second. The returning
nodes keep sending to a leader for a second after its block has closed. In the one run that we read, the slowest transaction was sent to three leaders before a fourth saved it. Why each left it out was not found.

### One seed that passed by luck

Seed 2138 is a test, and it failed with [the cure for skip storms](skip-storms.md). Its blocks came at nearly the same times as before. The draws had shifted, so that a few users now sent at the worst moment
of a cut. Each of these causes had been there all along:

| Cause | Cure |
| --- | --- |
| A search that went on from a part to the proposal forgot whom it had asked, and dropped their answers | It remembers each peer's question |
| Transactions lost in the cut were sent again only once their block was final, and by then had missed the next too | When a prepared block is still open as the next one's cutoff nears, all that waits goes to the next leader |

Sending as soon as the block was overdue cost 4% of p99 on busy cores, 1,438 ms against 1,380 over 72 seeds. Taking back only what had gone to a later round's leader did not cure the seed.
Asking the leader for certificates whenever a neighbour had failed to supply a shard gave that seed more margin, and failed the same 7 of seeds 700000 to 700499, so it was dropped.
Without the second search's cure for a silent leader, the two cures also fail 7 of those 500, as the engine did before. The late transactions fell from 261 to 156.

## What is left

At `27af074`, 498 of 500 seeds that had never been run passed: 11000 to 11499, played once. No promise of safety broke, and neither did Turns or No mark. Seed 11262 has a burst on one
core while one validator is the only way between two regions, and waited 10.7 s. Seed 11372 is 0.2 s late in the probe, on one core among senders of garbage. The first [is an open bug](bugs/burst-across-a-cut-waits.md), and the second was not traced.

Those two were a lucky draw. Another 500 failed eight times on the same engine. At `be7175b`, 494 of 500 fresh seeds passed, from 6383657307581530 on. With the second search's cures, 496 of the same 500 pass. Seeds 566, 569 and 758 still fail, and so does 643, which was not traced.
Of 500 fresh seeds from 7534383370886273, played once, 499 passed. Seed 7534383370886350 was not traced. At `02da08c`, **497** of 500 fresh seeds passed, from 589003544423432 on. The three break Waits alone, and were not traced. Each has a cut between regions.
Counts this small do not show that the rate has fallen.

These kinds still failed on the last builds that played them. Seeds 2078, 3137, 3236, 3444, 4051, 4230, 5084, 5153, 6057, 6075 and 6141 each failed on some build too, and have no cure of their own.

| Kind | Seeds | Why it stays |
| --- | --- | --- |
| A burst on one core, during a cut or with an adversary | 2030, 2106, 6040 | Waits reach 13 s. In 2030 one validator carries all the others. The bound counts neither that work nor the time to clear a backlog |
| A transaction misses two blocks as a cut begins, or its carrier is faulty | 1023, 2092, 2337, 4091 | Each miss costs a period, and the bound allows one round. Most are late by under 1.5 s |
| A validator restarts while its own links reach no quorum | 2398, and four of the second search's thirteen | It may neither sign nor serve, since a `Status` is never carried. The judge counts it as healthy. A cure needs a fresh, signed answer that a carrier can bring, and so a change to R1 and R2 |

The judge was not changed for any of these.

Six ledgers on one core are nearly full, and a region's return there has [its own entry](a-regions-return.md).

## Cost

A run took 12 s at first. The profile is flat: copying and hashing the padding take a quarter, and real signatures another quarter. Nothing in the
simulator's own code was worth changing, so the exam became smaller: a probe of 8,000 tx/s for 6 s in place of 10,000 for 8, no settling in the second
run, and fewer large networks.

## The rules in full

The seed draws 7 to 15 validators with their regions, stakes and cores, the round trips, the block interval and the load.
One exam in three has an adversary. Then come 2 to 7 faults within 40 s, which together leave a healthy quorum. One exam in five
has a further fault that need not. An ending follows: 10 s to settle, 8 s of calm, and a probe of 6 s at up to 8,000 tx/s.

| Rule | Holds if |
| --- | --- |
| Waits | In each phase, region and ledger, 99% of the transactions that have a bound keep it. One late transaction is always allowed |
| Turns | Adversaries build at most a tenth more than their share of the blocks, plus four standard deviations. Their share is of themselves and the sound validators |
| No mark | At the end every honest node is current and votes. In the calm and in the probe, each region's p90 on each ledger is within a fifth and a hop of that on the same network without the faults |

A validator is **healthy** if it is honest and no fault is on its machine. The **sound** validators are healthy ones that
all reach each other, straight or through one healthy validator, and together are a quorum. A transaction has a bound if there are such validators, its user
reaches one in their region, and the load is under half of what the cores can do. That must hold from its signing until the bound.

A fault still counts for 4 s and two blocks after its end. TCP may wait 3 s to resend, a dial takes 1 s, and a
validator that has restarted sits out two blocks.

It follows from the distances, the prices and the protocol, and from no measurement of the engine. The example is for the default
exam, in ms.

| Term | Is | Example |
| --- | --- | --- |
| Hop | The longest way between two sound validators, through a third where their link is cut | 102 |
| Round | Five hops: the proposal, and for each of the two votes the way to a collector and the certificate's way back. To that come one block's computing on one core, and the 200 ms after which TCP resends a packet | 773 |
| Period | The block interval, or a round if that is longer | 1,000 |

| A transaction may wait | Why | Example |
| --- | --- | --- |
| A hop, a period and a round | It goes to the leader, just misses a block, and is in the next | 1,875 |
| Another round, while a link is cut or a validator is not sound | A cut shows only when something is overdue | 773 |
| A period and a round for each turn that it meets of a leader that is not sound. The round grows by half with each at that height | The leader may build an empty block as late as it can, or must be waited for as long as a sound one may take | 1,773 |
| A period, a round and 1 s for each node that it was sent to and that is not sound or cannot be reached | The node learns from a missed block that it cannot serve, and its users then leave | 2,773 |

A sound leader's turn adds nothing, even if it is skipped. No mark leaves out the transactions that meet an adversary's turn, since those
fall differently in the two runs. With adversaries it also allows any p90 within the first two rows.
