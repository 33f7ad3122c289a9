# A remote signer wrote a destroyed key back if a ledger had ended on it

**Found by.** An independent tester (a model). It came with this release's mending of damaged keys.

**How it showed.** After a retirement and `rotate-key`, the operator deleted the old key's file. The signer wrote it back within a second, three times of three. The old key can still be slashed, so it should be possible to destroy it.

**Cause.** The signer kept a key while any record's last set seated it. A ledger that has ended never gets another set. The supervisor's guard knew that, and the remote signer's did not.

**Fix.** The signer passes over a ledger whose last block the provider has settled. It asks only when a key's file is missing, and keeps the key if it gets no answer.

**Cost.** One query for each such ledger, once.

**Test.** `TestALedgerOnAHostOfItsOwnIsLaunchedRelayedAndClosed` failed without it.
