# A way round a cut

**The problem.** On 150 machines, with regions A and C cut from each other and both still reaching B, users in C waited 26 s at p99. The first random
exams agreed: 27 of 29 failures came down to a partial cut. A vote counted only from its signer's own link, a leader without a link was skipped at once,
and forwards vanished into links that were dead but would stay open for five more seconds. [The manual](../docs/peer-protocol.md#a-way-round-a-cut) has the rules that came of this.

## Results

`harbor-lab sim exam`, p99 in ms. "Before" is `9515495` with seed 1. "After" is the range over seeds 1 to 6 of both placements, or seeds 1 to 3 in the last five rows.

| Case | Before | After |
| --- | --- | --- |
| `cable-cut`: users in A and B | 1,183 | 1,263 to 1,751 |
| The same: users in C | 13,695 | 1,423 to 1,607 |
| `healed`, the worst region | 1,575 | 1,303 to 1,351 |
| `--validators 12 --phases links-cut`, the worst region | 7,455 | 1,423 to 2,255 |
| `unheard`: the others' users | 1,671 | 1,503 to 1,631 |
| `cable-cut` with `--validators 45 --placement far`: A and B; C | | 1,287 to 1,343; 2,079 to 2,191 |
| With `--adversary bad-carrier`: A and B; C | | 1,303 to 1,871; 1,823 to 2,175 |
| With `--ledgers 6 --cores 1`: A and B; C | | 1,535 to 2,159; 2,271 to 3,055 |
| With `--block-interval 250ms --scale 20`, the worst region | | 1,071 to 2,159 |

With `--validators 150` and seed 2, `cable-cut` gave 1,295 in A and B and 1,703 in C.

Users in A and B now wait a little longer, since C's leaders keep their turns and their blocks cross B twice. Calm and the seven usual phases did not move beyond
the spread between seeds. What is left of the tail is the one block during which the cut begins. Its forwards are lost, and they go in the next.

On real processes, seven validators were split three and three, with one left to reach both sides. At 500 tx/s the first two seconds had a p99 of 1,983 and 1,375 ms, and the
other twenty at most 1,055, against about 1,020 in calm. A devnet of 150 on three cores, without load, kept a block a second with 50 cut from another 50.

## Each part's own gain

Each row takes one thing out of the whole. Seeds 1 to 3, the worst region of each run.

| Without | `cable-cut` | `links-cut` | |
| --- | --- | --- | --- |
| Nothing | 1,527 to 1,567 | 1,543 to 2,351 | |
| The greeting | 1,719 to 2,063 | 2,047 to 2,239 | A cut shows only when the proposal is overdue, after the forwards have gone |
| Rides that outlast their round | 1,607 to 1,863 | 1,679 to 2,527 | |
| Waiting for a leader that has no link, during a cut | 1,535 to 1,567 | 1,543 to 2,351 | Only A's users gain, about 90 ms, since a validator that has skipped still prepares. Kept so that the turn does not hang on that race |
| Asking the leader sooner when neighbours lack shards | 1,527 to 1,607 | 1,495 to 2,335 | No gain. It was in `e2ed128`, and is gone |
| Changing a carrier that fails, against `bad-carrier` | 1,679 to 2,111, and 1,823 to 2,175 with it | | No gain in 30 s. Kept, since nothing else ends a ride with one that swallows transactions, as an engine test shows |

## The choice

| Design | Verdict |
| --- | --- |
| The sender tunnels each letter whose link is dead | Not built. Every helper and collector would have to find out about each of its links, and only the receiver sees that a carrier has failed |
| TCP's unacknowledged bytes as the sign of a cut | Not built. It is free and specific, but only on Linux, and it says nothing of who else hears the leader |
| Probing the coming leaders | Not built. It takes two messages for each validator and block, where the greeting takes one, and a carrier would have to probe too |
| The receiver rides, and the leader's own word finds the carrier | Chosen. One signed message proves both that the leader lives and who reaches it |

Carried transactions reuse what followers do: the carrier adopts them. So it checks them, answers for them, and sends them again if a block lacks them, with no new code.

A proposal's vote covers only its header. A carrier could have changed the number of parts, and so made an honest block look invalid. A window could have been changed
to shrink a block. Both now have a seal.

## Questions, a few at a time

[The collapse of 1,950 nodes](overfull-machine.md) began with every node asking every other. Now a node asks eight, and the next eight only when those have answered or had
their time. A repeated skip asks eight too, where it asked all. That let the turn-taking among those who answer go. [That was not enough](skip-storms.md): a stall's roll call
still asked everyone.

## What is left

[The random exam](random-exam.md#what-the-search-found) has the later count and cures. At first, of 150 exams from seed 1000, 148 passed. Seeds 1023 and 1053 are each late by two transactions, at the start of a one-way cut among adversaries. In 1023 the
cut began after the proposal had passed, and took the votes with it. An overdue certificate is no cause to seek a carrier, so that costs the round. It was left so, since on a slow
network every certificate is overdue, and rides would add to its load.

A link that loses only what a validator sends to the leader is not noticed by itself. Under TCP the other direction stops within a round trip and 200 ms, for want of acknowledgements.
If it did not, the node would say that it is stranded.

## What went wrong

- **Leaving a failed carrier at once.** The rider then had none, fell a block behind, and was behind again when it next looked. Together with the next fault, that left C's p99 at 5.7 s. A doubted carrier now stays until another answers.
- **The seal covered the signer's seat,** which was filled in after the sealing. So no carrier ever brought a proposal. The exam improved all the same, from the carried parts and transactions, and only a trace of every message showed it.
- **A leader that had missed its turn as the network started** still counted as gone in a cut, long afterwards.
- **Wrong guess: that charging the rider is enough.** Receivers charge the carrier for each vote that it brings. Fifty faulty riders, each within its own budget, could have had an honest
  carrier's link paused. Hence the six votes a round.
- **Not a cut at all.** Two random exams failed because some validators had benched a leader, skipped it, and sent their transactions only to the next. The others let its block stand.
  They now send to both.
