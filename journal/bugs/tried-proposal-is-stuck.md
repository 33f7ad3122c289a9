# After a failed try, no command could carry out a proposal that needs every key

**Found by.** An independent tester (a model), who tried to break the fixes on who may spend.

**How it showed.** In an account of two keys, bob's last approval failed on its `--after`. His further approvals were refused, and alice's carried out nothing.

**Cause.** Each key has [one try](officer-vetoes-own-removal.md), and a try is no approval. `account approve` always had the last key carry the proposal out, so bob's consent was never recorded.

**Fix.** The query `harbor-account` lists the tries. For a key that has tried, `account approve` sends a plain approval, and says that another key must approve again.
Counting a try as an approval was rejected, since its signer consented only if the earlier transaction succeeded.

**Test.** `TestAKeyThatHasTriedAProposalCanStillApproveIt`.

**Cost.** Under version 6 of the rules, that query reads one more entry for each open proposal. Once every key has tried, the officers must propose again.
