# Two damaged blocks on each validator stopped a ledger

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** Each of four validators replayed to its first damaged block and waited, though every block had three good copies.

**Cause.** A status names only the unbroken run at the end of a log, and nobody was asked for a block outside it. Holes above a stopped replay were not mended, so the runs never grew.

**Fix.** A claim only decides who is asked first. If no credible source is at work on a block, those who do not claim it are asked in turn, one a second, and declining costs them nothing. One that gives it is asked for its neighbours at full speed. Holes above the head are mended too.

**Test.** `TestABlockBelowEveryPeersHoleIsStillFetched` and `TestAHoleAboveAStoppedReplayIsMended`.

**Cost.** A node that lacks a block which nobody has sends one small request a second, for as long as it runs.
