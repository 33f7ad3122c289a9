# A node whose supervisor was frozen went on passing for its validator

Found by a review, as a wait without a bound in `signerconn.exchange`. We showed it on real processes while looking for the [unexplained long takeovers](../shifts.md). **Longer pauses remain, as [an open bug](unlinked-standbys-take-over-slowly.md).**

**How it showed.** Of four validators one was down, and two had standbys. We froze the supervisors of both first hosts, 4 s apart, and left their nodes running. The second takeover stopped the ledger for 2.8 to 13 s, and for over 5 s in three of seven tries.
Twelve takeovers after a kill, after a freeze of the whole host, or by a standby whose data had been wiped took at most 2.7 s.

**Cause.** A node's beats go through its supervisor. So it never heard that it had lost its shift, kept its links, and went on answering as the validator.

**Fix.** A node on shift ends that shift once a beat has gone unanswered for 15 beats, which is as long as a supervisor waits for a silent signer. It then closes its links. If nobody has taken over, it goes on shift again when the supervisor wakes.
This is a new timer, since the existing one runs in the frozen process. Our first plan was to leave the wait alone, because the standby takes over anyway. The measurement showed that to be wrong.

**What is left.** Seven of eight such takeovers now stopped the ledger for at most 2.5 s, and one for 9.3 s. In that set-up only the first hosts' addresses were published, so the two standbys had no link to each other.

**Two waits stay.** A vote waits for a frozen supervisor, since a node that ended instead could not be started again. And `Node.end` waits for a flush that hangs, since no process can interrupt one. Its beats say meanwhile that the host is of no use, so the shift moves on. Both are by reading.

**Test.** `TestANodeGivesUpItsShiftWhileItsSupervisorIsFrozen`.

**Cost.** A host with a remote signer, whose supervisor stalls for 3 s, serves nothing until it wakes, and then sits out two blocks.
