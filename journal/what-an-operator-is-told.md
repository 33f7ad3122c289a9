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
