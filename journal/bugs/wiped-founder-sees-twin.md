# A wiped founder took itself for a quorum

An independent tester (a model) found it, in the area `engine`. A validator that had begun the network alone lost its disk. It then reported a twin that did not exist and stopped signing or, if cut off for four seconds, certified seven blocks of its own.

**Cause.** At the early heights its own empty disk was a quorum of answers. So it was cleared to sign there, and took its old votes in fetched certificates for another process's.

**Fix.** Rule R4, in [Lost disks](../lost-disks.md). A node that is alone in a set is never cleared for that set's heights, so it neither builds there nor raises the alarm.

**Test.** `TestAWipedFounderDoesNotTakeItselfForAQuorum`, with and without the cut. With R4 switched off it calls itself caught up at block 0.

**Cost.** The only validator of a network no longer starts a second history after a wipe. It waits, and its status names the file to delete.

**Not chosen.** Asking a quorum of the checkpoint's set misses the fork, since that checkpoint can be the founder alone.

**Still open.** A founder restored from a backup of the time when it held a quorum, or one that lost its whole home, has no marker that tells it so.
