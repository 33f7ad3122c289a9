# The explorer could not read a retired ledger whose slot had been reused

**Found by.** A model that mended retired ledgers, by reading.

**How it showed.** It said that a newer ledger had taken its ports, though hosts now keep serving such a ledger.

**Cause.** The page's calls did not name their ledger, so it made none.

**Fix.** They name it, as both clients' do.

**Test.** A test in `takeover.test.ts` shows the page a second ledger in that slot, and checks the call. It was not run without the fix, and no real slot was reused in it.

**Cost.** None.

**A wrong turn.** Connections were first kept by ledger alone. A launching ledger has no slot yet, so its successor's page stayed on the wrong port, which an older test caught.
