# Rebooted validators do not vouch for each other (rule R10)

## The problem

A disk that was rolled back whole looks sound, and [R9 needs a witness](forgotten-votes.md#what-cannot-be-noticed). Two such disks of four, beside a laggard, forked a ledger.
The proof that nothing can notice this assumes that two restarts with one validator down must go on unaided. We gave that up, but only for restarts of the machine, which a rollback nearly always involves.

## The rule

An empty file beside the record names Linux's boot id. A signer that finds another boot's file is unsure, and its node starts under R4: it tells its peers so, counts for nothing among the intact, and serves no reads.
That ends once all other validators, or an intact third, have answered from no later height. Any later block would be with one of those. If one is ahead, the node fetches its blocks first, and R9 finds any forgotten vote there.

No message changed. Peers get the `Lost` that R4 already sends. The signer tells its node in a field of its first reply that was empty before. A node of 0.4.0 ignores that field, so the signer also takes a new vote for a block as the end.

Our first version took any vote for that. It failed in the simulator, because a node has its last votes signed again as it starts.

| Other option, by reasoning | Why not |
| --- | --- |
| Every start of a process | Two crashes with one validator down would stop a ledger |
| A new message for "rebooted" | Peers of 0.4.0 would count such a node as intact |
| Compare the record's time with the boot's | Clocks are least right just after a boot |

## What it costs

If validators with over two thirds of the power reboot or stay down, and one does stay down, the ledger waits. `validator moved` on a third of the power ends the wait. A validator with over two thirds therefore needs all others after each reboot.

## What can still fork

- [Some old homes](bugs/old-home-without-reboot-forks.md) on a machine that has not rebooted.
- A snapshot that [brings back the program of 0.4.0](bugs/snapshot-before-upgrade-forks.md) too. The same goes for other systems than Linux, and for a native program or remote signer of 0.4.0.
- [A founder's snapshot](bugs/founders-snapshot-forks.md) from before the others joined, if they do not reach it in time.
- Rollbacks after which no validator holds the later block.

## Tests

`TestTwoRolledBackDisksOfFourWaitForTheValidatorThatHasTheBlocks` puts back a fault that an earlier change had replaced with copied files. Without the rule all 20 of its runs fail: 9 by a fork and 11 by an old answer.
`TestRebootsNeedNoOperatorIfAllReturnOrAThirdStaysUp` and `TestRebootedValidatorsWaitForAnAbsentOneUntilAThirdConsents` cover the price.

No real machine was rebooted. On real processes the mark was renamed instead. The simulator's storms and the Spin model do not have this rule.
