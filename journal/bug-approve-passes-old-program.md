# Amid the upgrade, a validator on 0.4.0 approves a launch whose native program it then refuses to start

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise.

**Promise:** The manual (until the move, the ledgers work as before), the manual, and the check of `consumer approve` that the validator could run the ledger.

**Trigger:** plain use, while the provider is on version 4. A builder hands out one program, built with 0.3.0, and asks for a launch. Two of four validators have upgraded.

**Expected:** on those two, the status and `consumer approve` say that the program must be rebuilt, as they do for a missing application.

**Got:** `validator restart` takes the new entry, the status says `Launch of quill: ready`, and the approval succeeds. Then their nodes are `down: ... its nodes cannot use the supervisor's signer`, and the ledger makes no block. By reading, `auto_approve` does the same. With only one upgraded validator, that one would miss every block.

**Cause:** `checkInstalled` (internal/host/supervisor/installed.go) calls only `Build.Check`, which compares the application and the rules. `starter.askRules` also demands `checkSigner`. From version 5 the rules hide the gap, but any later change of the signer's version would open it again.

**Suggested fix:** call `checkSignerOf(own)` in `checkInstalled`, for a program under `[programs]`.

**Repeats:** 2 of 2. In the control each host has a program of its own release, and the ledger runs.

**Open.** `bugs/run approve-passes-old-program` shows it, and is expected to fail. No fix has been tried.
