# Key rotations undid a retired ledger's closing

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers. Its report was lost, and only the name remained, so the bug was found again by reading and shown on the real programs.

**How it showed.** Three of four validators rotated their keys after a retirement. An unbonding period later a payment went from `expired` back to `unknown`. After a second rotation the export was no longer `final`. Nobody had left.

**Cause.** Clients matched [closers](known-11-unknown-for-ever.md) with the checkpoint by key, so a rotation counted as a departure. And a node signed its closing anew for each status, which it cannot once it no longer holds the seat's key.

**Fix.** A node keeps its closing in the file `closings`, and signs the same block again with each key that it holds later. Both clients count a validator, by name, if its seat's key and its key in the checkpoint have both signed.

Only a disk that has itself closed signs again. A closing that peers show under the validator's old key is not enough: a thief may have made it, and a host that has failed over would lend it stake.

**Tests.** `TestARetiredLedgerStaysClosedAfterItsValidatorsHaveDestroyedTheirKeys`, which waited in vain before the fix, and `TestANewKeySignsNoClosingThatOnlyPeersHaveShown`. TypeScript has the same rule, and got its test later.

**Cost.** One small file. A validator that gave up its seat's key before its node ever closed, as one may have under 0.2.0, still counts as gone.
