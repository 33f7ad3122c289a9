# `pay --batch` dropped a column of memos

**Found by.** A tester (a model), who paid deposits as the manual tells an exchange to credit them.

**How it showed.** Every row was paid with the batch's own memo, and nothing said so. An exchange credits by memo, so those deposits reached nobody.

**Fix.** A batch is refused before anything is paid if a column whose title speaks of a memo, or of a destination tag, has a cell that differs from `--memo`. Giving each row its own memo was the other option.
But the batch's memo is how a later run, or another home, finds what was paid, so that would have traded a lost deposit for a double payment. Columns of notes are still ignored.

Another tester then got memos dropped under `memoValue`, `Mémo`, `Dest. tag` and `Tag`, and from a second such column if the first matched `--memo`. Those are refused too.
`Reference` and `Payment ID` still count as notes, since payout files mostly keep the payer's own numbers there.

**Test.** `TestABatchDropsNoMemoInSilence`, which failed before.
