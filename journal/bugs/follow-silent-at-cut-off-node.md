# `events --follow` at a node that was cut off never said so

Found by an independent tester (a model).

**How it showed.** A follower's node lost its links to the validators. 75 s after a deposit, the command had printed neither the deposit nor a warning.

**Cause.** Such a node still serves blocks, so the reader got an empty page, as from a ledger with no news. The provider alone proved that there was no takeover, and the failure to prove the newest block was dropped.

**Fix.** After an empty page the follower has the ledger's standing proven, in the background. If that fails and no block has come meanwhile, `Waiting` is told. If it succeeds, nodes must give every block up to the proven one.
The tracker's own inquiries would not do: each is replaced before it fails, and the provider's ledger has none. [TypeScript had the same bug](ts-follower-silent-at-cut-off-node.md).

**Test.** `TestAFollowerIsToldThatItsNodeIsCutOff` in `client`.

**Cost.** At most one more proof at a time, and none while blocks come within 2 s.
