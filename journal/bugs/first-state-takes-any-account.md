# A launcher could write itself into any account of a new ledger

**Found by.** An independent tester (a model), in the area `guards`.

**How it showed.** A first state of 213 bytes gave its launcher a session of bob's account. Validators saw an ordinary `payments` ledger, and the launcher took what bob sent to himself there.

**Cause.** The check of a first state asked only whether an entry about keys could be decoded.

**Fix.** `Summary.CheckLaunch` refuses such entries unless the launch is a takeover, whose state approvers compare with their own export. `consumer approve` and the supervisor's automatic approval both call it. It replaces their separate comparisons of the succession. See [keys-in-a-first-state.md](../keys-in-a-first-state.md).

**Test.** `TestOnlyASuccessorIsApprovedWithAccountsKeys` and `TestNoValidatorApprovesALaunchThatPlantsKeys`. The new `launch` drops the entry before any approver sees it, so the tester's script was also run with release 0.4.0 as the launcher. `approve` refused it.

**Cost.** A copy keeps no keys. Validators of 0.4.0 still approve such a state, and a ledger that has launched with one keeps it.
