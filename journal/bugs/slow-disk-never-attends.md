# A validator with a slow disk signed every block, attended none, and was banned

**Found** by an independent tester (a model), in the area `stress`.

**How it showed.** With blocks of 1 s and flushes of 900 ms it was never more than one block behind, attended none of 60, and was banned.

**Cause.** A commit leaves after two flushes, and the next leader opens its block 0.9 s after the parent. The wait for attendance counted from the parent, so at this interval it was over long before. There was a second cause:
such a validator may hear of the next height before it has finished this one, and a node that was behind added no commit.

**Fix.** [The long wait](../waiting-for-attendance.md) counts from the due time. At its heights a validator that is just one height behind still signs the commit of the final block. That is as safe as any late commit: the
block is final, and the rules for a start still apply.

**Test.** `TestAValidatorThatKeepsUpAttendsThoughItsCommitsAreLate`, with flushes of 950 ms. The simulator's flushes can now take time outside an exam too. Among three validators the case also fails without the second part.

**Cost.** One block in eight is late, by up to a second. A disk whose flush is longer than the interval cannot keep up, and the manual says so.
