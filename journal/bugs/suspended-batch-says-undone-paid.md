# A batch that was suspended across a forced takeover called undone rows paid

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** `pay --batch` was stopped with a signal after it had sent its rows. They were saved, a forced takeover undid them, and the process went on. It said `"paid":2` and exited with 0. The payee held nothing on the successor.

**Cause.** A `Sender` does not ask about takeovers. A batch asked only before it paid, and `SendSeries` never did.

**Fix.** Both ask as they end, also after an error. A series stops at its first undone draft. If the provider is silent, it hands back its last success as undecided, since sending that again settles the question and cannot pay twice.

Three faults of the same kind were mended with it:

- A batch with open rows on a ledger whose nodes were gone called all its paid rows `unchecked`, though the provider had proven the handover. Now only a ledger whose successor is not known is unchecked.
- A batch that was run with the oldest id of a line of three listed the second ledger's rows as `succeeded` without asking. It now checks each ledger that has rows.
- `history` listed a taken-over ledger's undone blocks without a word. It now fails in place of the first undone entry. If a takeover cannot be ruled out, it lists all and then fails.

**Tests.** These failed before: `TestAReceiptThatArrivesAfterATakeoverPaysNoRow`, `TestARowThatStaysOpenLeavesNoKeptRowUnchecked`, `TestARunOnAnEarlierLedgerChecksTheRowsOfALaterOne`,
`TestASeriesStopsAtWhatATakeoverHasUndone`, `TestASeriesThatATakeoverMayHaveUndoneHandsBackItsLastSuccess` and `TestAHistoryEndsAtTheFirstEntryThatATakeoverHasUndone`.

**Cost.** One `CheckKept` for each batch, series and history. While a ledger is stopped and the provider is silent, each of them ends in an error, as a single payment does.
