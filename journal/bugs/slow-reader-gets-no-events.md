# A reader with slow nodes got no events of a stopped ledger

Found by a test that failed on a busy machine. The test was then changed to fetch a header first, which hid the bug.

**How it showed.** `events` on a ledger that could not prove its newest block printed nothing, where it should print what the nodes have and then fail.

**Cause.** The reader gave the nodes 1.2 s to show a header. Without one it knew of no block to read, and waited only for the proof.

**Fix.** That first look gets the full patience. The proof is sought meanwhile, as before.

**Test.** `TestAReaderWithSlowNodesGetsTheEventsThatTheyHave`. `TestEventsDoNotEndAtTheTipOfALedgerThatWentOn` no longer fetches a header first.

**Cost.** With a frozen node and an old newest block, the first page can come about 2 s later. That is worked out, and was not measured.
