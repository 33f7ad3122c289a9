# After a plain `cp -a` on XFS, the originals of moved homes forked a ledger

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Two of four stopped homes were moved, and their copies saved a payment of 777. The originals were later started beside a laggard, and a verified balance was 0.

**Cause.** Since coreutils 9.0, `cp` clones a file where it can. That leaves its time of reading alone, which was all that an original had to go by.

**Fix.** The record's folder has [a seal](../sealed-records.md), which a clone breaks too.

**Tests.** `TestAnOriginalIsUnsureThoughItsCopyReadNoFile` failed without the fix. It copies with `O_NOATIME`, since a test cannot count on a file system that clones. The tester's script on a real XFS forked before the fix, and waits after it.
