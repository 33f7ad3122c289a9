# A backup from before a launch could still fork that ledger

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** Two of four validators restored a backup without `data/`, as the manual advises. Their provider's nodes knew of the loss. Quill had launched after the backup, so the backup had no marker for it, and its nodes took themselves for new. With a third node behind and the fourth down, Quill certified a second block 13, and a saved payment was gone.

**Cause.** An absent marker meant "never ran". That is false of any ledger that is newer than the markers.

**Fix.** The provider's node, which every host has, stands for the rest. When it gets over a loss it leaves `recovered-at-HEIGHT`. Before a consumer's node first starts in a folder, the supervisor writes that ledger's marker if the provider's node is still lost, or recovered at or after the launch. It does so only while the folder is absent, so deleting a marker still ends the wait.

Taking every late first start for a loss was not chosen. Among four validators with one down, one that was merely slow to start would hold up a launch for ever.

**What is left.** A backup with no marker at all, from before the first run or of the key files alone, cannot know. Nor can one that has an old `data/`: see [two restored backups](two-restored-backups-fork.md).

**Cost.** A ledger that launches while a host's provider node is recovering waits there for rule R4, though nothing was lost.

**Test.** `TestALedgerThatIsNewerThanTheBackupCountsAsLostToo`.
