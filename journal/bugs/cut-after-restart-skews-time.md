# A short cut just after a restart made a validator stamp blocks in the future

**Found by.** An independent tester (a model).

**How it showed.** A node restarted, and was cut off for 3 s within two seconds of linking. For about ten seconds its blocks were stamped 1.2 to 1.4 s ahead, though all hosts shared one clock. Transactions expired that much early.

**Cause.** Blocks are stamped by the median of the validators' clocks. A link's first ping waited out the cut, and its answer was read as if both ways had taken equally long. Every peer thus seemed half of the cut ahead.

**Fix.** A reading says how much of its round trip lay beyond the link's shortest. That wait may all have been one way, so only a gap beyond it counts. The message about a ledger that waits for its clocks goes by the same rule.

**Not chosen.** Counting only what lies beyond the whole error would hide a wrong clock of up to 150 ms between continents. A second ping at once would add traffic to a link that is late.

**Cost.** After a slow first answer, a clock that really is wrong is corrected in full only by the next reading.

**Tests.** `TestAnswersThatWaitedOutACutMoveNoClock` failed before. `TestASlowAnswerNeitherMakesAGapNorBlursOne` checks the reading itself.
