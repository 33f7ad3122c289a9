# Three of four validators could neither close a ledger nor agree on a vote

**Found by** an independent tester (a model), on real processes.

**How it showed.** One lacked the last blocks, two had rotated their keys, and the fourth was gone. The first believed no block above the tip, and the others could vote for no earlier one.

**Cause.** The blocks' signers had been paid. The provider held two closings of the last block under present keys, and nothing used them.

**Fix.** A node takes a block that over a third of the present stake has closed as it takes the tip, since an honest validator holds it as final. It catches up and closes, so no vote is needed. Clients wait for the end that follows.

**Test.** `TestABlockThatHalfTheStakeHasClosedIsAsGoodAsTheTip`. `TestANodeThatLacksARetiredLedgersLastBlocksPassesNothingOffAsFinal` relied on two closings proving nothing, so it now lets only one validator close.

**Cost.** A node that asks for the tip makes up to two more queries.
