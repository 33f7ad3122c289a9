# Validators with remote signers were not told how to resume a network

Found by an independent tester (a model), on real processes.

**How it showed.** After a standstill longer than `trust_for`, no status gave the hash that `validator resume-network` needs.

**Cause.** The hash is named only to a node with a seat, which was looked up by key. A node learns a remote signer's keys only after it has started.

**Fix.** With a remote signer the seat is looked up by the validator's name.

**Test.** `TestANodeDoesNotStartFromWhatIsTooOldOrContradictsItsCheckpoint`.

**Cost and limits.** None. The signer's own profile has expired too, and needs a fresh network file, as the manual says.
