# Two lost disks among four validators forked a ledger

It was known from earlier reading or from comparing the promises with the code, and an independent tester (a model) showed it on the real programs. With one validator behind, one down and two started from empty disks, quill certified a second block 11, and a saved payment became unknown.

**Cause.** R1 and R2 counted an empty disk as an answer like any other, the node's own included. Two empty disks and one laggard were a quorum.

**Fix.** Rule R4: a node that knows of its loss leaves itself out, and needs over two thirds of the others. [Lost disks](../lost-disks.md) has the design.

**Test.** `TestTwoLostDisksOfFourWaitForTheValidatorThatHasTheBlocks` in the simulator, and `TestALoneValidatorThatLostItsFolderWaitsUntilItsMarkerIsDeleted` for the files. Both fail with R4 switched off. The Spin model has a safe case and the planted flaw `NO_R4`.

**Cost.** Among four equal validators, one wiped and one down now wait where they went on before. Two empty files for each ledger. No change of format.

**Still open.** [Two of four restored from backups](two-restored-backups-fork.md) see just what an honest restart sees, and fork as before.
