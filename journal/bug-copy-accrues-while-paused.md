# On a copy of a lending ledger, loans earn interest during a pause

**Found by.** An independent tester (a model), whose report this is.

**Kind.** An incomplete fix, which costs borrowers funds. It needs no old release.

**Promise.** docs/currencies.md:47: "a loan earns no interest while its borrower is frozen or the currency is paused".

**Trigger.** A lending ledger was once paused for a time T, and a loan changed after that. The ledger is launched again with `--copy --issuer`, and the copy is paused.

**Expected.** The debt stands still. **Got.** It grew at the full rate: by 256,850 in 8 s. By reading, that lasts until the copy's bans add up to T.

**Cause.** `firststate.Copy` drops the bank's stopwatches as inheritance, but keeps lending's `stood-still` entries. In `read` (`apps/lending/position.go`), `standstill - min(before, standstill)` is then 0 until the new total passes the old.
Any builder's application that stores a reading of `app.Standstill` has the same trouble.

**Fix.** Let a copy keep the stopwatches' totals, with none running, so that `Standstill` never goes back.

**Repeats.** 2 of 2. The control never pauses the original, and passes.

**Open.** `bugs/run copy-accrues-while-paused` shows it, and is expected to fail. No fix has been tried.
