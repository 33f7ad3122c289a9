# With a wrong clock, `history` waits for a frozen provider at every page

**Closed.** The client no longer guesses: see [the client on a proven standing](../clients-on-standing.md).

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** The ledger ran, the provider was frozen, and the reader's clock was 30 s slow or 10 s fast. 330 deposits in 330 blocks took 107 s. The answer was right.
With a right clock it took 2.8 s, and with the provider up 0.6 s.

**Cause.** [Each page is checked for a takeover](history-lists-what-was-undone-meanwhile.md); before that change the same history took 12.6 s. To a wrong clock no block is recent, and a later block counts only once the provider has been silent for 10 s.
So each page of 32 blocks costs 10 s.

**What failed.** A check was made to stand for 5 s after it ended, and the last check was kept. The test below then passed. But with a takeover after the first of three pages, the last page listed an undone deposit.
Today that history ends with `*Undone` in the deposit's place. A wait is better than a wrong line, so the change was undone.

**Still open.** `TestAHistoryByAWrongClockDoesNotAskAFailingProviderAtEachPage` is expected to fail. Setting the clock avoids the wait.
