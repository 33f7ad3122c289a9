# An approval with `--state` took a file's word for its block

**Found by.** An independent tester (a model), by reading the fixes for retired ledgers. It was then shown on a devnet.

**How it showed.** A launcher put the last block's height on an older export. A validator that passed this file to `consumer approve --state`, without `--force`, approved it, though its own node held the true state. A saved payment would have been undone.

**Cause.** `approve` checked that a quorum had closed the ledger at the file's height. Nothing ties the file's state to that block.

**Fix.** The file counts only with `--force`. Without it, `approve` compares with what the nodes hold. It needed a node for the closed block's header anyway.

**Test.** `TestASuccessorLacksNothingThatAnApproversOwnNodeHeld`, which failed before the fix.

**Cost.** An approver on another host downloads the state even if it has a file.
