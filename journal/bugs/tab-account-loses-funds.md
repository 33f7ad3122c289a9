# A transfer to a tab account was lost

Found by an independent tester (a model). Fixed under version 7 of the rules, and never released.

**How it showed.** The obvious way to fund Quill's [tab](../tabs-for-neighbours.md) on Tessel is a transfer from Quill. That is in Quill's currency. It was delivered, to an account that has no key and burns only Tessel's.
Paying a ledger's own tab account on that ledger lost the funds too. The promise is that no funds are lost to an account without a key.

**Cause.** The address was a hash, so no ledger could tell it from a user's.

**Fix.** Tab accounts share their first 16 bytes, and end with the origin. Every payment, mint, departure and arrival refuses what such an account could never burn, with `account_has_no_key`.
A ledger on version 6 still takes a third ledger's currency there. The address of an origin that does not exist is still accepted, as is any mistyped account.

**Tests.** `TestATabAccountTakesNothingThatItCouldNeverSpend` failed before. So did the tester's script, on real processes.
