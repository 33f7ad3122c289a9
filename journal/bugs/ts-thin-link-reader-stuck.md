# On a link of 3 Mbit/s, TypeScript never got past a burst of payments

Found by an independent tester (a model), who was testing the clients and connectors. It is the TypeScript half of thin-link-reader-stuck-for-good.

**How it showed.** Behind 40,000 payments, whose results are 3.5 MB, a follower in Chromium had reported nothing after 120 s and 42 MB.

**Cause.** A node that was sending a page counted as silent, so all four nodes were asked for it and shared the link. And a call had 4 s, whatever had arrived.

**Fix.** Bytes that arrive count as an answer, for the hedge and for the timeout. A smaller page would not have been enough: one block can take over 4 s.

Counting bytes alone would let one node hold a read for ever, so there are three bounds:

| Bound | Against |
| --- | --- |
| A byte earns an eighth of a millisecond, and at most 4 s can be saved up | A trickle, and a link that dies after a fast start |
| When a call is 4 s old one more node is asked, then 8 s later, and so on, even past the patience | A node that sends junk fast enough |
| Two minutes for a call | The same, where only one node is asked, as when `send` proves an expiry |

**Test.** `web/client/test/links.test.ts`: "a page that takes longer than a call's timeout" failed without the fix, and two more tests guard the first two bounds.
With the tester's script, Chromium reports the deposit after 15 s and 4.3 MB.

**Cost.** A slow or lying node that keeps sending delays a read by 4 s, where it was 0.6 s, and then loses its turn. It can delay a `send` that proves
an expiry by two minutes a call, where it was 4 s; the caller's signal still ends that. A read can outlast `patienceMs`. A link that cannot carry one page in two minutes still stalls.
