# An export held up a change of shift

Found by an independent tester (a model), on real processes.

**How it showed.** A standby that was exporting 20 million balances signed only 7.5 to 9.9 s after its first host had stopped.

**Cause.** A node that ends waits for every call, and an export wrote its whole file without looking whether its call had ended. So did the check of an uploaded first state.

**Fix.** Both go through a file that fails once the call has ended.

**Test.** `TestAnExportWritesNoMoreOnceItsCallHasEnded`.

**Cost and limits.** None. The export's client had lost its connection already.
