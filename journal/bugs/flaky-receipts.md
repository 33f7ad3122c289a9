# A test took two honest certificates for two receipts

**Found by.** A run of `cli/usertest`, in which `TestAnExchangeMissesNothingAcrossATakeover` failed once.

**How it showed.** The test sends a signed payment again after a takeover, and compared the two receipts whole. They named the same block, with the signers `0e` in one and `0b` in the other.

**Cause.** The test was wrong. Any three of four validators certify a block, each node keeps the certificate with which it saved the block, and two commands may reach two nodes.

**Fix.** The test compares every other field and the certificate's block, and has `harbor receipt verify` check both receipts. The second was not verified before.

**Test.** The same. The failure was not reproduced: it needs two nodes that saw different commits first.

**Cost.** None. The product is unchanged.

**A second reading.** The new test is as strict, but for which quorum signed and in which round. `receipt verify` checks each receipt's own certificate, past the cache, and with it the kind and height that are no longer compared.
