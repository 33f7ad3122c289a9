# A retired ledger's receipts and last state stopped verifying

**Found by.** An independent tester (a model), in the area `known`. The limit was known from earlier reading, and its effect on takeovers was not.

**How it showed.** Once the founders had been replaced and paid, `receipt verify` and `consumer export` failed with every node up. 5,000 of the provider's currency were frozen for good.

**Cause.** An old header is believed through a newer one that liable validators signed. A retired ledger makes none, and the provider kept only the height of the last that it had read.

**Fix.** From version 4 of the rules the provider keeps that header's hash, the [tip](../the-end-of-a-ledger.md), and proves it in the query `tip`. Relays bring the last header of a ledger that has stopped even if it
acknowledges nothing new. Both clients believe a header with the tip's hash, and link older ones to it. If the nodes hold later blocks that nobody vouches for, the link starts at the tip itself.

**Tests.** `TestARetiredLedgerVerifiesAfterAllItsSignersHaveBeenPaid`, which also offers a fork by the paid founders; `TestBlocksThatTheProviderNeverReadDoNotHideThoseThatItDid`;
`TestTheLastHeaderOfAStoppedLedgerBecomesItsTipThoughItAcknowledgesNothing`; `TestAHeaderThatWasReadUnderOlderRulesIsBroughtOnceMore`; and the TypeScript client's `succession.test.ts`.
The cross-chain model checks every tip after every block.

The test network's relay used to get its heartbeats by claiming that the time was infinitely late. Under the new rule that made every header look like a last one, and a test that counts a block's deliveries failed.
It now claims that the last packet was infinitely long ago, which leaves its workload as it was.

**Cost.** One small write for each packet that the provider takes, one more packet when a ledger stops, and one more query to verify a header whose set has been paid.
