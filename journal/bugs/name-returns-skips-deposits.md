# `events` skipped a predecessor's deposits once a name had come back

Found by an independent tester (a model).

**How it showed.** Quill was taken over by quill2, and that by a ledger named quill again. `events --ledger quill --after 0:0` exited with 0, and gave only the last ledger's deposit.

**Cause.** The Go client went back only while the direct predecessor had the name. TypeScript already took the first ledger of the line that had it.

**Fix.** The Go client goes back along the whole line, and starts at the earliest ledger of that name which the period reaches. `history` uses the same search for its refusal.

**Test.** `TestANameThatHasComeBackToItsLineStartsAtItsFirstLedger`.

**Cost.** One more question to the provider for each earlier ledger of the line.
