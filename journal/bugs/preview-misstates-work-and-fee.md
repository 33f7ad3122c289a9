# A preview's work counted signatures, and its fee could be too low to sign with

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** One payment used 20 units with one key and 155 with ten, where it uses 5. A free undelegation had a fee of 0, and was refused with `--max-fee 0`. A transaction with two faults was previewed with one code and refused with the other.

**Cause.** The preview reported the block's count of work, and what was charged. It also looked at operations before keys, and a node's gate does the reverse.

**Fix.** It leaves out the signatures' work, reports at least the ledger's charge, and names a fault of the keys first. Letting a waived transaction pass with any highest fee would have changed the admission of every transaction, for no gain.

**Test.** `TestAPreviewCountsNoSignatureAndTakesOnlyConsentForGranted` and `TestAWaivedTransactionRunsWithThePreviewsFee`.

**Cost.** The preview of a waived transaction shows a fee that will not be taken. Its events have none.
