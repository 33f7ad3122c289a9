# A takeover can take 10 s if two standbys cannot reach each other

Known as one unexplained pause of 9.3 s, after [the fix for a frozen supervisor](frozen-supervisor-keeps-node-linked.md). A model repeated it on real processes and in the simulator. **Open,** after one attempt.

**How it shows.** Of four validators one is down, and another runs on its standby. A third then loses its first host's supervisor or signer, while that host's node stays linked for 3 s. The two standbys have no link, because of a cut or because
only the first hosts' addresses are published. On real processes, 4 of 90 such takeovers stopped the ledger for 6.6 to 7.9 s, where 5 are promised.
In the simulator 9 of 24 took 7 to 10.4 s. With a link between the standbys, none of 24 took over 2 s.

**One cause,** traced in the simulator. The new host leads a round, and the other standby hears it through a carrier. But the replaced host still answers on its link, so that standby takes the seat for reachable, and sends its commit only there.
Nobody sends it through the carrier later, so the round must time out.

**The attempt.** A vote for the leader always went through the carrier if the leader's word had come that way. That is one line.

| Where | Result |
| --- | --- |
| The 24 simulated takeovers | At most 2.7 s |
| Real processes, on busy cores | 3 of 72 still took 6.8 to 7.6 s |
| The simulator's other tests | `TestTheProbeOfARandomExamKeepsWaits` failed, and all others passed. It also failed if the rule held only while the leader's own link had given nothing |

So it was not kept. That test's network breaks its bound [with most seeds](known-04-sudden-load-waits.md), so the change may only have reordered its events.

**Another cause** therefore remains. In the two long real pauses that were read, round 2 lasted over 4 s while the new host could only skip. Probably the other standby did not learn of that skip, and counted the validator that was down as present because of the cut. That is a guess.

**Test.** `TestAStandbyTakesOverInTimeThoughItCannotReachAnother` is expected to fail. It is known to show only the first cause.
