# One key of three could destroy every proposal, even that to replace it

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** Carol gave the last approval with `--after` a payment that had failed. The transaction was saved as failed, the account paid, and the proposal was gone.

**Cause.** A proposal covers its operations and memo. The last signer alone chooses what it follows, its highest fee and its payer, and any failure used the proposal up.

**Fix.** Under version 6 of the rules, a proposal is used up only by success, or by the failure of one of its own operations. To bound the fees, each key may try to carry it out once, which a new collection records. Refusing `--after` alone would have left the fee and the payer, whose effect shows only once the operations have run.

**Test.** `TestOneOfficerCannotUseUpAProposalByHowItSendsIt` tries all three ways. The audit's test has such a try too.

**Cost.** Two more writes for a proposal that is carried out. A thief can still cost the account one fee for each proposal. The audit sees only a failure's code, so it [cannot always tell](../auditing-tries-at-a-proposal.md) whether one which lacked funds is used up.
