# Accepted bids were saved one a block, and held up other senders

**Found by.** An independent tester (a model), who tried to break [an earlier fix](lower-balance-drops-accepted.md).

**How it showed.** On a ledger with a fee of 1, a node accepted 400 bids of 1,000 from one account. In the same block the account moved all but 1,900 through another node. Each bid failed, and cost only its fee.
One was saved in each block, and 342 expired. For three minutes the node also refused 236 of each 300 payments of another sender, which release 0.4.0 did not.

**Causes.** A leader took a sender's transactions only while the funds covered all their amounts. A failure leaves the funds, so each block took one.
And the node counted every waiting bid as waste again in each block, which kept its leash on all senders.

**Fix.** Only a node's first acceptance demands room for the amount. After that, a transaction whose amount is not covered claims only its fee, since it fails if those before it succeed.
That holds at a leader, at a node that adopts it from a member, and after each block. An entry counts as waste once at most.

**Not taken.** A leader could count fees alone. It would then check and run transactions that it knows to be unpayable if the first ones succeed, which `TestALeaderTakesFromAllEntryNodesNoMoreThanASenderCanPay` forbids.

**Cost.** If a later transaction succeeds where the first fails, or a block runs them in another order, some that the leader has checked may lack their fee. A sender could already cause that with an operation that does not say what it spends.

**Tests.** `TestAcceptedBidsThatTheFundsCoverOnlySinglyAreSavedTogether` and `TestBidsThatWaitForTheirSendersFundsLeashOthersOnlyBriefly` failed before. [One more case](small-bids-outlast-their-life.md) was fixed later.
