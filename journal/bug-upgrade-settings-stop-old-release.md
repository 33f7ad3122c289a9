# The settings that the upgrade's steps ask for first make every `validator restart` fail, and keep 0.3.0 down after a reboot

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise.

**Promise:** The manual, by the steps of docs/upgrading.md#operators.

**Trigger:** following the manual, with no fault. "Before you begin" has an operator with a native program set `unconfined = true` on macOS or Linux before 6.12, or `confined_reads` for a script. That includes Debian 12 and Ubuntu 22.04.

**Expected:** step 3 restarts the validator on 0.4.0.

**Got:** the running supervisor of 0.3.0 reads `validator.toml` again, and refuses unknown keys. `validator release` (step 1), `validator restart` and `restart --at now` all exit 1 with `there is no setting "unconfined"; correct the file`. A crash or reboot before step 2 leaves the whole validator down, with the same message.

An operator who obeys that message, and removes the setting, meets `restart-passes-unconfinable-program`. So neither order of the documented commands works on such a host. Only stopping the supervisor and starting the new one does, which the manual prescribes just under systemd.

**Cause:** `ParseTOML` (internal/host/home/toml.go) disallows unknown fields in both releases, and `roller.readInstallation` runs in the old supervisor. `scripts/upgrade.sh` never sets these keys.

"Going back" has the same gap: with 0.3.0 installed, its `restart --at now` refuses the key (ran). If the command of 0.4.0 gives the order instead, the checks pass, every node stops, and the 0.3.0 that takes over exits at once (ran once). By reading, removing the key first fails on a host without Landlock, since `checkProgram` then cannot run the program.

**Suggested fix:** tell such operators to stop the validator, install, set the keys and start it, and the reverse for going back. A fix in the manual alone needs the script's steps changed to match. Also have `readInstallation` refuse a program without a signer while the file has newer keys.

**Repeats:** 4 of 4. The control sets nothing, and upgrades.

**Open.** `bugs/run upgrade-settings-stop-old-release` shows it, and is expected to fail. No fix has been tried.
