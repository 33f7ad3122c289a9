# New disks during a halt that left votes stop the ledger

**Now a limit, but for one open case:** see [why no rule mends it](#why-no-rule-mends-it).

**Narrowed** by [the signer](../signer.md#the-known-bugs). Losing `data/` no longer causes it. It remains for a validator that loses its signer's record too, and [then only](../restored-locks.md#the-same-idea-widens-r7) while the round cannot end or has a lock.

Known since [rule R7](moved-validators-never-resume-consumer.md) was written.

**How it shows.** A consumer halts with votes at its open height. Three of four validators get new disks, one after another. None gets over its loss, since that takes a block or an idle quorum.
Under R5 nobody then signs, until an operator deletes a marker. A standby that is wiped while the others hold locks is in the same place if it then gets over two thirds of the power.

**What was tried.** Counting validators that have voted lets a ledger fork, and counting those that have skipped lets one double-sign; Spin shows both (`BUSY_R7`, `SKIPPED_R7`).
The wiped node may have held a lock that no other has. [A standby has none](standby-wiped-in-halt.md), so that part is fixed.

## Why no rule mends it

While votes get through, the bug does not show. The wiped validator and those who answer it are a quorum, so they end the round or finish the locked block, and either ends R4.
`TestValidatorsGetNewDisksInTurnDuringAHaltThatLeftVotes` shows that after lost skips, lost prepares and lost commits.

What is left is a quorum that loses its records during one outage. Take A, B, C and D, where D is cut off. In one history A, B and C make a block final, a client gets its receipt, and their disks die.
In the other they make none, and their disks die. All four then hold the same bytes in both. A rule that goes on in the second history forks the first, though nobody has lied.

The proof does not cover a network that drops every vote and delivers every status, as the old test's did. There the first new disk might learn enough from the other three.
Votes and statuses share one connection, so we added no rule for that. That case is open. Its test demanded the wait for a time, and is expected to fail again, as `TestValidatorsGetNewDisksInTurnWhileOnlyVotesAreLost`.
