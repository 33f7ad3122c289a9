# The `--force` for a missing program also waived a takeover's change of application

**Found by.** An independent tester (a model), in the area of takeovers and recovery.

**How it showed.** An operator approved from a machine with plain `harbor`. The launch would run a builder's application on a retired payments ledger's funds.
The refusal said only to pass `--force` if the host had that application, and with it the approval was saved without a word about the change.

**Cause.** One flag lifted both checks. It also let an older version through, and did both for an operator who gave up blocks with `--force --state`.

**Fix.** Only `--allow-app-change` lifts the check of the application and its version, and it lifts nothing else.
Giving the missing program the new flag was the other way. Operators who pass `--force` by habit, or to give up blocks, would then still have waived the check.

**Test.** `TestAnExchangeMissesNothingAcrossATakeover` now requires a refusal with `--force`, which failed without the fix.

**Cost.** A script that approves a takeover by another application, or an older version, needs the new flag.
