# `validator status --wait` gave up while a peer was still restarting

An independent tester (a model) found it.

**How it showed.** Four validators stopped, upgraded and started, and one took 20 s longer. `validator status --wait 2m` failed after 4 s and advised `validator moved`, though the ledger soon went on by itself.

**Cause.** The supervisor took [the wait after a reboot](../rebooted-validators.md) for a problem that only the operator can end.

**Fix.** It counts as a problem that may pass, as incompatible peers do.

**Test.** `TestOnlyAProblemThatMayPassIsWaitedOut` in `supervisor`.

**Cost.** If the peer stays down, `status --wait` names it only when its time is up, and `validator restart` after 2 minutes instead of 15 s. Plain `status` names it at once.
