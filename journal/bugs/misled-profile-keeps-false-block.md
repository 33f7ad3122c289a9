# A block that was once believed falsely stayed believed

It was known, as a cost of [keeping proven blocks](gap-vault-cannot-verify-old-receipt.md).

**How it showed.** A profile whose `proven_blocks` held a forged block accepted that block's receipts, even with honest nodes in reach. A network file passed the entry on.

**Cause.** An entry ended the check, and no node was asked.

**Fix.** Both clients now ask for the block at that height all the same, and refuse the receipt if nodes prove another. The entry decides only if they prove none.

**What remains.** The entry is not deleted, and a machine without a network believes it. Such a machine holds the same bytes whether the entry is true or false, and takes its checkpoint from the same file.

**Test.** `TestNodesOverruleABlockThatTheProfileCallsProven`, and its twin in `web/client/test/succession.test.ts`.

**Cost.** An old receipt costs a few calls each time. Where the profile's nodes are silent, it verifies only after the client's patience.
