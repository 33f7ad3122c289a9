# Once a quick ledger or a module has launched, a late validator's upgrade fails after two minutes, and leaves it without a node of that ledger

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise.

**Promise:** The manual (a validator on 0.3.0 counts as down "until it upgrades"), the manual (the restart replaces the supervisor if the program is new), and step 3 of docs/upgrading.md#operators.

**Trigger:** plain use. Three of four validators upgrade, and a ledger launches with `--block-gap`. The fourth then takes the manual's steps. A large network will have such latecomers.

**Expected:** it signs on every ledger.

**Got:** `validator restart` waits two minutes, and exits 1 with `the restart is done, but the node of ledger 1 is not back at work (down: it has not been started)`. `status --wait` fails too. The supervisor is still of 0.3.0, and the validator misses every block of the new ledger. Plain `validator status` exits 0, and says:

    Launch of quill (id 1): the application panicked: a value in "genesis/" is not of the collection's type

monitoring.md sends the operator to the builder for a panic. `validator restart --at now`, which the status also mentions, mends it.

**Cause:** `rollAll` (cli/validator_host_restart.go) replaces the supervisor only after `control.Roll` has succeeded. The old supervisor's roll ends with `settleAll`, which awaits a node of every live ledger. It cannot decode a genesis that has `BlockGap`, so that node never comes. A launch with `--module` fails likewise (ran once). By reading, so does a move to a module.

**Suggested fix:** in `rollAll`, go straight to `restartNow` if the running supervisor has no signer and the provider is already on version 5, or its node is down. Such a validator has nothing to lose by that.

**Repeats:** 3 of 3. In the control the new ledger has no gap, and the steps work.

**Open.** `bugs/run latecomer-restart-never-upgrades` shows it, and is expected to fail. No fix has been tried.
