# A needed validator that restarted with one link stalled its ledger for up to 43 s

**Closed.** A node under R4 now holds its skips too, except in a halt. See [the signer](../signer.md#the-known-bugs).

An independent tester (a model) found it as a lead, in the core. It is what [the roll call](known-03-restart-behind-a-cut.md) left over.

**How it showed.** Of 24 validators, five were down, so every quorum needed a sixth. That one restarted with a link to a single peer. The next four blocks took 8 to 43 s.
It is no regression: with 0.2.0 the ledger had not moved after 100 s. Progress was kept, as promised. But even a restart of every node should cost only three rounds, and this took twelve or more.

**Cause.** Traced in the engine's harness. Under R3 the node skipped each round at once, and the others skip a dead leader's at once too. So rounds raced while its roll call, 16 validators a second, was still under way.
The last answers came from a late round, and R1 clears only the second round after that. Only the coming leaders got its skip, so the others waited out those two rounds, whose timeouts grow by half with each round.

**Fix.** While it has neither answers from a quorum nor links to one, a node skips only round 0 and the rounds that it leads. If it is needed, the ledger waits in round 1 for its answers. No message is added.
This cannot stop a ledger: whoever may sign has a quorum's answers, so any quorum that could make a block still skips. A node under R4 skips as before, since R7 may need that.

| Option | Verdict |
| --- | --- |
| Wait whenever answers are missing | It changes restarts with no cut too, and `TestRoundsDoNotRaceWhileNobodyMaySign` no longer reached the rounds that it tests |
| Let each such round last a second | The worst case in the harness stayed at 15 s |
| Call the roll sooner, or more at once | Not run. That [collapsed 1,950 nodes](restarts-collapse-1950-nodes.md) |
| Carry its skip to everyone | Not run. The carrier's messages would grow with the set |

| First block after the restart, among 24 in the harness | Before | After |
| --- | --- | --- |
| At height 14 | 9.2 s | 6.6 s |
| At height 19 | 15.0 s | 3.5 s |
| At height 24 | 5.3 s | 3.5 s |

On the real programs, four blocks after such a restart took 11 and 29 s before the fix, and 7.6, 7.9, 9.7 and 15.8 s after it, on a busy machine. The slowest was not traced.

**Test.** `TestANeededValidatorThatRestartsBehindACutSkipsFewRounds` fails without the fix.

**Cost and what is left.** A dead leader beyond the cut still costs one timeout, since the node cannot tell it from a live one.
The tester once saw 18 s with no restart, on shared cores. That did not repeat, on the real programs or in the harness, where a cut alone cost no time.

**Still open.** A node under R4 can still race the rounds. Wiped at height 19 in the same harness, it took the ledger to round 5 and 15 s. `TestANeededValidatorThatIsWipedBehindACutSkipsFewRounds` is expected to fail.
