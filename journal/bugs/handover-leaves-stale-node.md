# A validator that was cut off at a handover served old balances

Found by an independent tester (a model), who was attacking [the proof that runs out](slow-link-serves-stale.md). The report and its script were lost, and only the name and a hint remained.
The bug was found again by reading, so the tester may have had another way to it.

**How it showed.** On the real programs, a validator with 45% of the power committed the block that gave another nearly all of it, and was cut off before the certificate came.
With no peer at all it called itself caught up, and gave a balance from block 17 while the ledger was at 35.

**Cause.** The proof rests on this: no block is final without some of any third. But that third may have committed one block whose certificate it lacks. If that block changes the set,
the next ones need none of them, and they vouched for each other for good.

**Fix.** A validator that has signed under a lock on a block that changes the set, or on one that it lacks, returns no echo and does not count itself. A new link counts as proof only if its greeting shows no lock.
A peer that is ahead counts only if it says that it is current, since it may be past the change and cut off there. No echo goes to a peer whose answer would not count. Before, a node that was far behind asked all its peers each second.

| Option | Verdict |
| --- | --- |
| Ask a third of the next set as well | Not built. The header has only that set's hash, and a validator commits without having run the block |
| No proof under any lock | Not run. Many stalls begin between a prepare and a commit, and those ledgers would be unreadable |

**Test.** `TestValidatorsThatHaveCommittedAHandoverVouchForNobody` fails without the fix, at block 3 of 11. `TestALockThatKeepsTheSetLeavesAStalledLedgerReadable` guards the other side. The rule for a peer that is ahead has no test of its own.

**Cost.** A ledger that stalls with its validators locked on a block that moves any stake answers no query after 5 s, until that height ends. A peer with a program before 0.3.0 [vouched all the same](old-peers-vouch-over-slow-link.md).
