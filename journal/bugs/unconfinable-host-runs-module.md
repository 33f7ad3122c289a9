# A host that cannot confine still ran and approved a stranger's module

**Found by.** An independent tester (a model).

**How it showed.** Without Landlock, and with `approve_modules = true`, the supervisor compiled a module, ran its `main` and approved it. It then refused to run that ledger's node.

**Cause.** Only the start of a node and the check of a native program asked whether the host can confine.

**Fix.** `Keeper.Try`, through which a supervisor compiles every module, asks that first, and the launch's status gives the reason. So do `consumer approve` and a vote for an upgrade, when run in a validator's home. The host still stores and serves modules.

**Test.** `TestAHostThatMayRunNoBuildersCodeTriesNoModule`. The commands' check has no test of its own.

**Cost.** Such a host approves no module until `unconfined = true` is set.

**What is left.** On a host that can confine, the supervisor's compiler runs a module's `main` behind the sandbox alone.
