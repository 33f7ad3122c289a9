# A backup that was taken during a hold restored the hold

**Found by.** An independent tester (a model), by reading. A developer (a model) then showed it on real processes.

**How it showed.** An operator held the nodes, archived the home and released them. After a restore by the manual's steps, all four nodes stayed down.

**Cause.** A hold is [a file in the home](restart-starts-held-nodes.md), and any copy of it counted.

**Fix.** The file holds its own inode and time of creation, as a signer's record does. One that names another file is a copy, and holds nothing. An empty one still counts, since a full disk may leave it so.
A boot id would not do, because a hold must outlast a reboot.

**Cost.** A home that is copied to another disk during a hold starts its nodes, so put their data in place first. A backup by hard links and a rolled-back disk keep the file itself, and so the hold, which `validator status` shows.

**Test.** `TestABackupThatWasTakenDuringAHoldHoldsNothing` failed without the fix.
