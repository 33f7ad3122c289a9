# `rotate-key` did not mend a lost signing key on a ledger that needed it

Known from comparing the promises with the code, and shown on real processes by an independent tester (a model). **The behaviour stays, and the manual has changed.**

**How it showed.** One host of four was lost while another node of a consumer was down. The new key signed on the provider, but the consumer stayed stalled. The manual asked for a backup of the operator's key alone.

**Cause.** A consumer learns a new key only in a block, which a quorum of its old set must sign.

**Why it stays.** Letting the provider's word replace a key without a block would give one height two sets. The lost key may have committed a block there that the new key knows nothing of. The ledger goes on as soon as any quorum of the old set is up.

**The manual** now tells operators to back up `signing/`. A running supervisor also [writes a deleted key back](lost-key-rotation-kills-network.md).
