# The witness reported forks on a sound network with a retired ledger

Found by an independent tester (a model), who was breaking the witness's fixes. No release had it in this form.

**How it showed.** With an earlier consumer retired, `witness watch` said that a later one had two blocks at one height.

**Cause.** [The witness now lists only running ledgers](witness-skips-consumers.md), but it still took a packet's ledger by its place in that list. The fix's own test only gathered the clients, and judged no record.

**Fix.** A packet's ledger is found by its id. A retiring ledger is still not watched, since it may stop during the run.

**Test.** `TestARecordThatLacksAnEarlierLedgerPasses` in `internal/lab/witness/verdict`.
