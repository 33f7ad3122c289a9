# With a damaged profile, a validator started no new ledger, and a planned restart took it down

Found by an independent tester (a model), in the area of the operator's tools.

## How it showed

`profile.json` was cut short under a running validator. A new ledger got no node, and nothing said so. `restart --at` passed both of its checks, and no node came back. The status exited 0 throughout.

## The cause

Every look at the provider and every node's start read the file. The first failure went to the debug log, and the checks before a restart left the file out.

## The fix

The supervisor keeps the last profile that it read, and writes it back before a look, a node's start, a restart and its own end, and every ten seconds. The damaged file is moved to
`profile.json.damaged`, since it may be an edit with one slip. If that fails, a restart refuses.

A live ledger's node that has crashed at every start until its delay is the longest, about 25 s, now makes `validator status` exit 1. Failing at the first crash was the other choice,
but a node that is back in 0.2 s needs nobody.

## Tests

`TestADamagedProfileIsWrittenBack` failed without the fix. `TestARestartPassesOverANodeThatWasDown` covers the exit code.

## The cost

A hand edit that does not parse is undone within ten seconds.

## While no supervisor runs

A supervisor that started had no profile in memory, so the validator stayed down until a `network join`. It now keeps a copy in `run/`, once a node has run on it. A join deletes that copy, since it may be of the history that the join leaves.
`TestAProfileThatWasDamagedWhileNoSupervisorRanIsWrittenBack` failed without the fix. It costs a second flushed write at each renewal.
