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

## The rules in release 0.4.0

1. A leader greets its round with an empty part, straight to everyone. At intervals of 250 ms or less it does not, and its proposal serves instead.
2. A validator seeks a carrier when it has a reason from the table below. It asks four peers, spread by distance, and then four more at gaps that double.
3. A peer answers with something that the leader signed in this round, if it has had that directly and its own path to the leader is sound. The first peer to bring news is the round's carrier.
   If the leader's own link then catches up, it was only slow, and the ride ends at once.
4. Otherwise the ride lasts until 16 blocks have had no need of it, so the next leader beyond the same cut costs no search. A validator has three carriers at most.

A word from the leader is **overdue** when it is late by a quarter of the [patience](../docs/consensus.md#leaders-and-time). That word may be the greeting, the next part or the proposal.

| Reason to seek | Why it shows a cut |
| --- | --- |
| The path to the leader is **broken**: there is no link, or the leader's machine has not acknowledged some bytes within a round trip and 50 ms | A slow or frozen process's kernel still acknowledges. This counts even while the leader is heard, since votes and transactions would not reach it. Only Linux reports acknowledgements |
| Helpers have brought a part, but the leader's own greeting is overdue | The greeting left first |
| Any word is overdue. This is only a **suspicion** | The kernel may need longer to find a cut than the round waits. It never finds one that stops the leader's data and lets its acknowledgements pass |

On full machines every leader is late, and questions would add to the load. So a validator stops suspecting as soon as an overdue word comes after all, for that round and the next.
A suspicion also asks only the first four peers, and only while the patience is under 800 ms, unless a round has been skipped or a cut has lately been found.

A faulty leader can feign any of these reasons, but only for its own round. By being late it can end the suspicion for one more.

| What | Goes | Checked by |
| --- | --- | --- |
| Parts, shards and proposals | To the rider, unless it hears their sender itself | The leader's signature. A carried proposal has a **seal**, a signature over all its fields |
| Certificates | To the rider. Those of skips also go to its carriers | Their votes |
| Prepares and commits | To the collectors and leaders that the rider does not hear | Both the carrier and the receiver check the signature on arrival. The offer in a commit has its own seal |
| Skips | To the next four rounds' leaders. While the round will not end, four peers at a time also carry it to those whose path is broken | The same |
| Transactions, packets and evidence | The carrier adopts them, as if a client had brought them | The carrier, which answers for them |
| The positions that [a return to signing](../docs/consensus.md#starting-from-any-disk) needs | A validator that may not sign yet sends a `Call` to four peers each second, for up to 16 validators each. The peers bring back their `Answer`s. A peer that is cut from some of those validators hands their part to one other peer, and puts its own key first to show that the call must go no further | The signature, over a nonce that the caller drew at its start |

These rules keep a faulty carrier or rider from doing harm:

| Rule | Why a minority cannot bend it |
| --- | --- |
| Whoever hands over something that fails its check is dropped | The signer's own vote is neither displaced nor blamed |
| Only a peer that was asked can become a carrier | The rider chooses whom to ask |
| A carrier is replaced if its round is skipped, the rider has to fetch the block, or the block has room but none of the rider's transactions | A bad one delays its rider by a block. It is kept until another answers, so a false doubt costs nothing |
| A carrier takes 16 riders, and prefers the seats that follow its own | Every validator comes first at some carriers |
| What a rider gets comes out of its allowance for answers, and what it sends out of its budget | It gets no more than it could ask for anyway |
| A carrier takes six votes a round from a rider, and one skip from anyone else | Receivers charge the carrier for each message, and riders cannot run up that debt |
| A carrier passes on eight calls a second, one for each caller, and only the answers that it has asked for | The same. A caller that is passed over asks other peers a second later |
