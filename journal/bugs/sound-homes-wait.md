# Sound homes waited for an operator after a `chown`, a search or a backup

Found by an independent tester (a model). It was a regression of [going by times of reading](../originals-and-rollbacks.md), and was never released.

**How it showed.** One of four validators was down, and two others restarted together. If their homes had met `chown -R`, `grep -r` or `tar`, the ledger waited. Release 0.4.0 went on.

**Cause.** The signer took a record's times of reading and of change for signs of a copy.

**Fix.** After a clean stop, a change of owner or mode means nothing again. That gives up a hard link that is made and removed with no reading.

**What stays.** A read still counts, since nothing tells a search or a backup from the copy that moves a home. That includes a backup while the ledger stands still, if the validator is then killed. The manual now says so.
[A rule without such signs](../every-start-is-doubted.md) was built, and made the two wait even if nothing had touched their homes.

**Test.** `TestANewModeLongAfterACleanStopIsNoSignOfACopy` failed without the fix. It replaces a test that demanded the opposite.
