# A fast clock was never corrected to the median

An independent tester (a model) found it, in the area `stress`. With one of four clocks 1.8 s ahead, half of the blocks were stamped in the future, and gaps ran from 0.01 to 1.23 s.

**Cause.** `agreedClock` passed a signed offset through `chain.DurationOf`, which turns a negative span into 0.

**Fix.** The offset is added as a `time.Duration`.

**Test.** `TestBlocksAreStampedTrulyThoughOneClockIsWrong` compares stamps with the true time, for a clock that is wrong in each direction. It fails on the old code.

**Cost.** None.
