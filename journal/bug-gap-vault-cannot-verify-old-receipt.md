# A machine without a network cannot verify a receipt of replaced validators

This bug is open.

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it shows.** After the validators were replaced, a home that had joined from a fresh network file could not verify an older receipt. Online it verifies. The manual had advised a newer file, which does not help.

**Cause.** Validators who have been paid can sign anything, so their header counts only as an ancestor of a newer one. That proof comes from nodes: a milestone, and up to 300 KB of headers.

These cures were weighed by reading, and none was built:

| Cure | Why not |
| --- | --- |
| Believe the old set offline | Its members could forge any receipt, at no risk |
| Put the proofs in the network file | It would need every header of every ledger |
| A command that attaches the ancestors to a receipt | It is sound, but needs a new format of receipt in both clients, and the online step again whenever the set has moved far |

**Test.** `TestAReceiptOfReplacedValidatorsVerifiesOffline` is expected to fail. The manual states the limit.
