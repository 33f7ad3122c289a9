# With the provider down, a batch listed undone rows as succeeded

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** A killed batch was run again on a ledger that had been taken over, while the provider was down. It exited 1, but its JSON had `paid: 2` and `succeeded` for rows that the successor lacked.

**Cause.** The report was made from the record, whatever the check for a takeover had said.

**Fix.** `Settle` notes the ledgers that it could not check, also earlier ones. The report shows their paid rows as `unchecked`, and does not count them. The record is unchanged, so no row is paid again.

**Test.** `TestWithoutTheProviderAPaidRowOfAStoppedLedgerIsShownAsUnchecked`, which fails if the rows are shown as recorded.

**Cost.** `paid` can be lower in such a run than in the one before.
