# With a wrong clock and 3 s blocks, `harbor events` is slow to end

**Closed.** The client no longer guesses: see [the client on a proven standing](../clients-on-standing.md).

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** Blocks came every 3 s, one node was frozen, and the reader's clock was 30 s off. All 18 readers ended with the right events, but after 28 to 54 s. With 2 s blocks they took 10 to 13 s.

**Cause.** [A survey of all nodes counts only if it shows a new block](ts-events-end-early-after-restart.md); before that change a reader took 3 to 6 s. A survey follows a read at once, so it shows none, and then waits 3 s for the frozen node.
By then there is one more block. The reader reads it, and surveys again. No count bounds this: it ends when the rounds drift against the blocks.

**What failed.** A survey was also counted if a node showed a block as high as any seen. The test below then passed. But a node that lags can show such a block too:
`TestEventsDoNotEndEarlyIfOnlyALaggingNodeShowsItsNewestBlock` got 128 of 256 deposits, with no error. So the change was undone.
A bound on the rounds was not tried, since that test's reader would likewise end early on a longer backlog.

**Still open.** `TestEventsByAWrongClockEndThoughABlockComesDuringEachSurvey` is expected to fail. Setting the clock avoids the wait.
