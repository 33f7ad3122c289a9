# On thin links, a large accepted transaction expires beside a flood

**Open.** Found by an independent tester (a model), in [the fix for thin links](bug-backlog-passed-by-on-thin-links.md). Release 0.4.0 loses them too, but the code just before that fix did not.

**How it shows.** Four validators have uplinks of 500 kbit/s, and 100 accounts flood their ledger. Of four accepted transactions of 16 KB with a minute to live, one or two expired in each of four runs. One run at 1 Mbit/s lost none.

**Cause.** Transactions near their expiry get half of a part's room, and that half is now rounded down. So one that is larger never goes first, and the smaller ones behind it lose their turn too. With that line put back, two runs lost none.

**Not tried yet.** Keeping the half as a balance over parts, and passing over an entry that does not fit.

**Test.** `bugs/run large-urgent-never-taken` is expected to fail.
