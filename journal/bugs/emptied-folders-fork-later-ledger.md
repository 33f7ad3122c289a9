# Folders that were emptied, and not removed, still forked a later ledger

Found by an independent tester (a model), who was asked to break the newest fixes to a validator's host.

**How it showed.** As [the first find](emptied-backup-forks-later-ledger.md) did, but the operators left `data/1-quill/` in place, empty.

**Cause.** That fix wrote the missing marker only if the node's folder was absent.

**Fix.** It goes by the folder's `lock` file, which every start makes. A test of emptiness would miss a mounted disk, with its `lost+found`.

**Test.** `TestALedgerThatIsNewerThanTheBackupCountsAsLostToo` now leaves the folder.
