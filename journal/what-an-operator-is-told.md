# One status feeds the table, the log and the metrics

## The problem

A tester (a model) ran release 0.3.0 as a staking company would, and found three silences.

| What happened | What the validator's own host said |
| --- | --- |
| It was jailed, or slashed by 5% and banned | `following`, and exit 0. The log said nothing. Both downtime alerts need a seat, so they resolved at the penalty |
| A held node had missed about 195 of the 228 blocks allowed | `MISSED` 0, and exit 0. The log had the right count |
| An upgrade had passed that its program lacked | Nothing, until the node stopped at that block |

There were two causes. The supervisor read its validator's record on the provider, but kept only whether it had a seat.
And the estimate of missed blocks was a local variable of the loop that writes the log, so the status could not use it.

## The decision

Each look at the provider now keeps one record: the validator's state, its penalties, and each ledger's versions, passed or in force.
The provider's node wakes the supervisor when any of them changes. `status` combines the record with the nodes' reports.
The log and the supervisor's metrics are now made from that status, so they cannot disagree with the table.

No timer or threshold came. Three separate "last warned at" variables became one table. The supervisor's order to the provider's node gained one field.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who serves the metric of a node that is down? | The provider's node, as it does `harbor_provider_unread`. If that node is down too, `HarborNodeDown` fires | A port on the supervisor: every operator would have to open and scrape it |
| Who serves those of jail, ban and slash? | The provider's node, from its own state | The supervisor: a node under `node run` has none |
| Does `status --wait` fail in jail? | No. It prints the state and judges the nodes | Failing would leave no way to wait for the nodes before `unjail` |
| Does a slash fail the status? | No | It lasts for ever, and nothing can be done about it. The status of a validator that returned from jail would never pass again |
| Does a held node fail the status? | Yes, from the moment that the log warns | Exit 0 on the way to a permanent ban |
| Which program is judged for an upgrade? | The one that the node was last restarted on | The newest on the disk: the running node would still stop |

## Found on the way

By reading: the estimate went on growing after the penalty while the node stayed down, so the log would have warned a jailed validator of a penalty "ahead".
It also counted blocks against a standby whose node had never answered. Both now count nothing until the validator has a seat.

## Limits

- The estimate goes by time, so it is too high while the whole ledger stands still, and it starts again with the supervisor.
- A new version of Harbor's own rules has no vote and no date, so there is nothing to warn of ahead. The node stops and says why.

## Tests

`TestAValidatorIsToldOfMissedBlocksAndOfItsPenalty` and `TestAValidatorIsToldOfAnUpgradeThatItsProgramLacks` run real nodes, and read the status, the log and the metrics.
Both fail without the change. `deploy/alerts_test.yml` covers the five new alerts.

## When each warning comes

Its first missed block opens a window of `downtime_window` blocks, which is one day. The window closes once the validator has attended 5% of that many.
If it misses 95% first, which the log gives as `penalty_after`, a repair comes too late. Leaving the set only pauses the window.

`MISSED` in `validator status` counts the blocks missed in the open window. The supervisor logs `DOWNTIME PENALTY AHEAD` every
minute in either of two cases, and the two downtime alerts count the same way:

- The validator has missed 30 blocks in a row.
- It has missed 30 blocks of its window, and has missed more than it attended. That includes one that attends only when leaders wait for it.

The estimate is too high if the whole ledger has stopped. It starts again when the supervisor does. With `--json`, it is in each node's `attendance`.

While the validator is jailed or banned, the log says so every minute and `validator status` exits with 1. With `--wait` it still says so,
but succeeds once the nodes are at work. A slash is logged when it happens or is raised, and once more at each start of the supervisor. It does not change the exit code.

Someone has to act on each of these. For all but the last, `validator status` names the problem and exits with 1, at once even with `--wait`.
`--wait` waits out those that may pass by themselves: `INCOMPATIBLE PEERS`, `THE SIGNER CANNOT BE USED`, `NO HOST SIGNS ON`, `does not start`, `DOWNTIME PENALTY AHEAD` and `THE PROVIDER CANNOT BE READ`.

| The status or the log says | Cause | What to do | Metric |
| --- | --- | --- | --- |
| `WRONG SIGNING KEY` | The home lacks the key that is published under the validator's name. It was restored from before a rotation, or the file is damaged. A validator on standby is told too | Restore the key to `signing/` and run `validator restart`, or see If the signing key is lost | `harbor_wrong_key` |
| `does not start` | A live ledger's node has ended at every start for about half a minute | Put right the cause that it gives | `up` |
| `DOWNTIME PENALTY AHEAD` | A node is down, held or frozen, and has missed about 30 blocks | Put right the cause that it gives, or run `validator release` | `harbor_estimated_missed_blocks` |
| `UPGRADE NEEDED` | The validators have passed a version of an application that the node's program lacks. The node stops at the block that the message gives | Install a program that has it, and run `validator restart` | `harbor_upgrade_needed` |
| `THE PROVIDER CANNOT BE READ` | The provider's node is at work, but the supervisor's reads of it keep failing. No new ledger gets a node | Put right the cause that it gives, or run `validator restart --at now` | `harbor_provider_unread` |
| `INCOMPATIBLE PEERS` | The node cannot link with enough validators for a quorum. They run a release with another version of the peer links, or their addresses lead to another network. The message says which | Have the side with the older release upgrade. The node then goes on by itself | `harbor_problem` |
| `WRONG CLOCK` | The host's clock differs from the other validators' by over a quarter of `clock_allowance`. Past the whole allowance, proposals are refused and the node no longer counts as signing. A minority cannot raise or hide this | Set the clock, and check that NTP runs. The warning ends within seconds | `harbor_wrong_clock`, `harbor_clock_lead_seconds` |
| `TOO LATE TO ATTEND` | The validator follows the ledger, but its votes come later than leaders wait, or do not reach them. It will be punished for downtime | Look for a slow disk, or a slow or cut link. Move the host nearer to the others | `harbor_problem` |
| `another process uses this validator's key` | Two copies of the home are running | Stop the other, then restart this one | `harbor_problem` |
| `the newest block is stamped` … `ahead of most validators' clocks` | Most clocks have been set back, so no new block could be accepted | If they are wrong, set them. Otherwise the ledger goes on at that time | `harbor_problem` |
| `THE SIGNER DOES NOT ANSWER` | The node has waited 10 s for a signature. The supervisor is frozen, or the home's disk is stuck | Check the disk, and restart the validator | `harbor_problem` |
| `THE SIGNER CANNOT BE USED` | The remote signer is down or cut off, or refuses this host | Put right the cause that it gives | `harbor_signer_unreachable` |
| `NO HOST SIGNS ON` | This host leaves a ledger out, and no other is connected for it | Start that host, or change `only` or `except` | `harbor_estimated_missed_blocks` |
| `this node has lost its data` | Its data folder lacks blocks that its signer has seen, and too few peers offer them | Check `data` in `validator.toml`, and bring the other validators back. If the blocks are gone for good, see Operating | `harbor_problem` |
| `the ledger waits for block` | A quorum has voted for a block that no reachable node holds | See If a block is lost everywhere | `harbor_problem` |
| `this validator's record of its votes is lost or is a copy` | The home was restored or moved, or `signed/` is gone. Too few of the other validators have answered, or too few with their own record intact, for it to sign safely | Bring the others back. If you moved the home while it was stopped, run `validator moved`. See Restore a backup | `harbor_problem` |
| `this standby's record of its votes is lost or is a copy` | The same on a node without a seat. It passes after a few blocks, or in a halt once enough validators without a lock have answered | Let it reach the validators. Until it passes, give it no stake that a ledger would depend on | `harbor_problem` |
| `the application is stuck` | A handler has not returned for 5 s. The line names it and has its stack | Give that line to the application's builder | `harbor_handler_stuck` |
| `the application failed` | A handler panicked, or `EveryBlock` failed. The ledger runs on. Each handler gets at most a line a minute | Give that line to the application's builder | `harbor_handler_panics_total`, `harbor_every_block_failures_total` |

Prometheus keeps its last list while the provider's node is down, unless it restarts too. `HarborNodeDown` then fires through the second job, and the
dashboard shows no data. If you change the alert rules, `promtool test rules deploy/*_test.yml` checks them.
