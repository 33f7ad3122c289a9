# New disks during a halt that left votes stop the ledger

**Narrowed** by [the signer](signer.md#the-known-bugs). Losing `data/` no longer causes it. It remains for a validator that loses its signer's record too, and [then only](restored-locks.md#the-same-idea-widens-r7) while the round cannot end or has a lock.

Known since [rule R7](bug-moved-validators-never-resume-consumer.md) was written, and still open.

**How it shows.** A consumer halts with votes at its open height. Three of four validators get new disks, one after another. None gets over its loss, since that takes a block or an idle quorum.
Under R5 nobody then signs, until an operator deletes a marker. A standby that is wiped while the others hold locks is in the same place if it then gets over two thirds of the power.

**What was tried.** Counting validators that have voted lets a ledger fork, and counting those that have skipped lets one double-sign; Spin shows both (`BUSY_R7`, `SKIPPED_R7`).
The wiped node may have held a lock that no other has. [A standby has none](bug-standby-wiped-in-halt.md), so that part is fixed.

**Test.** `TestValidatorsGetNewDisksInTurnDuringAHaltThatLeftVotes` is expected to fail.
