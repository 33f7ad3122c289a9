# After a module's upgrade, an old transaction was shown with other arguments

Found by an independent tester (a model).

**How it showed.** A new version swapped two fields of an operation. `tx show` and `GetTransaction` then gave a final order of 5 as one of 90,210.

**Cause.** Both decoded every block's operations with the module that runs now. So did `GetBlock`, and with it the explorer.

**Fix.** From version 6 of the rules, a consumer's state has the time of the block that last replaced its module, and each query's proof shows it. The command and the node leave out the arguments of the application's own operations up to that block. Harbor's common operations are still shown.
Earlier rules recorded no such time. So a ledger whose module is not that of its genesis shows arguments only from its move to version 6.

Decoding with the old module would show more. But any caller could then make a node compile each old module, which takes seconds and tens of MiB.

**Test.** `TestOldArgumentsAreNotReadWithANewModule` in `server`, also across the move from version 5.

**Cost.** One more entry in a module's state and proofs. Arguments from before an upgrade are left out even if their form has stayed.
