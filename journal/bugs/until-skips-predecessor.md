# `events` with no start left out a predecessor

Found by an independent tester (a model).

**How it showed.** After a takeover that kept the name, `events --ledger quill --account dave --until NOW` exited with 0, without a deposit that the predecessor had saved. So did the command with no period. `--after 0:0` gave the deposit.

**Cause.** Without `--after`, the command read one ledger. Its check judged a period with no start by its end, and did not judge an empty one.

**Fix.** Every reader of a name starts at the ledger that had the name when its period began. `OneLedger` now only says where it stops. So a `--since` from before the takeover is answered too, where it was refused.
TypeScript has no such option, and already read predecessors first.

**Test.** `TestANameDoesNotHideItsPredecessorsEvents` asks with no period, with a start and with an end.

**Cost.** On a successor the command needs a node of the predecessor, and the provider. Asking by the ledger's id needs neither.
