# A power cut makes a node forget the transactions that it had accepted

**Found by.** The fix for [restarts](restart-forgets-accepted.md), of which this is the rest.

**How it shows.** A node accepts a payment, and its machine loses power before any leader has it. Even if it is back in time, the payment is never saved, unless its sender sends it again. No receipt was given, and no funds are lost.

**Cause.** The file of accepted transactions is not flushed.

**Tried.** A flush before each answer took a batch of one from 4.5 µs to 720 µs, on a virtual disk with ext4. A stream's batches are answered in turn, so that allows it 1,400 a second there, and about one
on the slowest disks that validators may have. Those flushes would also compete with the ones that votes wait for. A fix needs one flush for many batches, with answers that leave later than the next batch is read. That was not built.

**Open.** `TestAPowerCutKeepsWhatWasAccepted` is expected to fail.
