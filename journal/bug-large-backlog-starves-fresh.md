# On thin links, a backlog of large transactions takes most blocks, and accepted fresh ones expire

**Open.** Found by an independent tester (a model), in [the fix for thin links](bug-backlog-passed-by-on-thin-links.md).

**How it shows.** Four validators have uplinks of 500 kbit/s. A backlog of 16 KB transactions takes about two blocks in three whole. Of about 700 small ones with 30 s to live, 33 to 142 expired in four runs.
The code before that fix lost none in two runs, and release 0.4.0 lost 0 and 8. With a minute to live, or at 1 Mbit/s, none expired in one run each.

**Cause, in part.** The backlog's eighth is now rounded up to one transaction in every block, which can be the whole block. But one of two runs without that rounding still lost 91, which was not traced.

**Not tried yet.** Rounding up in only some blocks, so that the share is an eighth on average.

**Test.** `bugs/run large-backlog-starves-fresh` is expected to fail.
