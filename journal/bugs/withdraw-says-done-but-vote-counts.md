# `--withdraw` said "withdrew its vote" when it took nothing back

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A validator left `--at-height` out of its withdrawal, was told that it had withdrawn, and its vote then retired a ledger. The same was printed for a motion that had passed.

**Cause.** The operation succeeds whether or not there is such a vote, and the command took the receipt for proof that there was.

**Fix.** The command first proves that the vote is open, and otherwise fails and lists the validator's votes. After the receipt it checks that the motion has not passed meanwhile.
A second query alone cannot tell: a motion that took effect is gone, like one whose only vote was withdrawn. So it also reads the blocks in between for `motion_enacted`. No rule of the ledger changed.

**Test.** `TestAWithdrawalThatTakesNothingBackFails` with the real program, and `TestAMotionThatPassesWhileAWithdrawalTravelsIsNoticed` for the check after the receipt.

**Cost.** Two queries and a few blocks. Withdrawing twice now fails the second time. `--sign-only` checks nothing, since it is sent later, and `tx send` says only that the transaction succeeded.
