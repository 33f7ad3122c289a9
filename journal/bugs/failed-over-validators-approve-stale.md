# A validator that had failed over approved a successor without a saved payment

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers. Its report was lost, and only the name remained, so the bug was found again by reading and shown on the real programs.

**How it showed.** One node missed a ledger's last blocks. After the retirement the others were down, and one of their validators moved to a new host as the manual says. There `consumer approve` compared the launch
with the node that was behind, and passed without `--force`. The validator had itself signed the block with the payment.

**Cause.** An approval is safe because the approver's own node knows what the validator signed. [Wiped nodes](wiped-nodes-confirm-final-export.md) were known by their marker, but a new host has neither data nor markers, and looked like a newcomer.

**Fix.** `approve` reads the set that would sign the next block. If the validator has a seat there, the host must have a copy of the ledger, and either that seat's key or its own closing of that block. Otherwise a quorum must have closed the ledger, as after a wipe.
The set comes from the home's copy, so it needs no node. `--state FILE --force` still gives later blocks up. A new host signs no closing, since it never had the seat's key.

**Test.** `TestAValidatorThatHasFailedOverApprovesNoSuccessorOnAnotherNodesWord`, whose approval passed before the fix.

**Cost.** `approve` loads the copy once more. On a validator's host that has no copy, `--state` now needs `--force`, since a file names no set.

**What was left.** A standby that was given `signing/` and an old data folder is a restored backup, and cannot know it. An approver on another host, or without a seat in that set, still goes by the nodes that answer and by the tip.
So does one whose node is locked on a next block that it never saw certified.

[One rule for every approver](locked-validators-approve-stale.md) has since replaced this check, and its test has another name.
