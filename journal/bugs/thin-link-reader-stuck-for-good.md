# On a link of 3 Mbit/s, a reader never got past a burst of payments

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** `events --follow` reported nothing in 120 s and 45 MB, behind 3.5 MB of results. This entry is about the Go client.

**Cause.** A node that was sending counted as silent. The client asked four nodes for the same page of 2 MiB through one link, none finished within the patience, and it asked for the same page again.

**Fix.** For a page of blocks, each byte that arrives earns the time that it would take at 16 KiB a second, against both the hedge and the patience (`client/inflow.go`). A node that drips or freezes is passed over as before.
One that keeps sending gets a rival after half of the patience, and then at doubling intervals. No call earns time for more than 96 MiB. The search that proves an expiry reads the same pages, and gains too.

**What else was tried.** Counting bytes was not enough, by reading: a node breaks off a write after 20 s, which a full page needs at about 1 Mbit/s. So after a break the client asks for one block, and doubles while pages come quickly (`client/page.go`).
Smaller pages alone would not do, since four copies of one full block fill the link too.

**Test.** `TestAPageThatTakesLongerThanThePatienceArrives` and `TestAPageThatIsBrokenOffIsAskedForInParts` use a paced link. `TestOnlyBytesAtAFairRateEarnTime` checks the bounds on a simulated clock.
In the tester's script the reader takes 10 s and 3.5 MB. At 1 Mbit/s it took 69 s and 8.6 MB.

**Cost.** A node that sends slowly on purpose delays a page by 5 to 8 s, where it was 0.6 s after the wait. The next call starts at the node that answered. A link that cannot carry one block in 20 s still gets nothing.
Other answers, such as a query's proof, earn no time.

**TypeScript** had the same stall, and its fix is in [a file of its own](ts-thin-link-reader-stuck.md).
