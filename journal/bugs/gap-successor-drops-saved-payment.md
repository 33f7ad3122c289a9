# An ordinary takeover dropped a saved payment

**Found by.** An independent tester (a model), in the area `known`: by comparing the promises with the code.

**How it showed.** The only node of a retired ledger that ran had died early and been restarted. Export, launch and approvals all passed with no flag. The successor started
from block 12, and bob's certified payment of 777 was in block 14. `export` printed `final: true`.

**Cause.** `approve` compared the launch with an export from whichever nodes answered, which was the same stale node.

**Fix.** Each supervisor keeps its own node's last state of a retired ledger, and `approve` first brings that copy up to date. It compares with the newer of the copy and the nodes' export,
and refuses one below the provider's `reported_height`. If the validator has data of the ledger but neither a node nor a copy, it refuses too. `--state` obeys the same floor unless `--force` is added.
`export` is not `final` below that height, and `launch` refuses such a file as a silent copy. A launch could also leave out its handover height, which `approve` then did not check. Now it must match.
[The design](../the-end-of-a-ledger.md) has the options.

**Test.** `TestASuccessorLacksNothingThatAnApproversOwnNodeHeld`. Relays are paused before the payment and all nodes are stopped, so only the copies know of it.
Its first run failed because the copy was written to an empty path, and the supervisor then logged a failure only after a minute of tries. It now warns at once.

**Cost.** One snapshot on each validator's disk for each retired ledger, and a local status call every 2 s. Validators who agree on an earlier state must now pass `--force` with `--state`.
