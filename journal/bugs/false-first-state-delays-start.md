# A false first state that came steadily delayed a ledger's start for hours

**Found by** reading. It was left by [the fix for trickled first states](slow-first-state-hangs-supervisor.md).

**How it showed.** A file is verified only at its end. A validator that sent rubbish at 1 MiB a second kept its turn until the size limit: 4 h 33 min in simulated time, for today's limit of 16 GiB.
A launch's approvers were also asked on their own first, so a faulty one that approved first had nobody to lose its turn to.

**Fix.** A download that has taken a minute gets a second node beside it, a third after 4 minutes and a fourth after 16. The first file that verifies ends the others. The required rate is shared among them.
Nodes that lacked the file are asked again each minute while another is still sending. Approvers now come first in one list with all others. Exports and repairs share the rule, and uploads stay one at a time.

| Option | Why not |
| --- | --- |
| Stop at the size that the launch gives | A repair and an export have no proven size, and a large successor still leaves a liar an hour |
| Verify each chunk as it comes | Their bounds are in the file's footer. And a true file that comes slowly holds the fetch just as long |
| A new lane each minute | A true file over a thin link would soon share it four ways |

**Test.** `TestAFalseFileThatComesSteadilyHoldsUpNoTrueOne`, in simulated time. One liar now costs a minute, and two in a row four.

**Cost.** A download of over a minute takes up to twice the disk and half the link, and one of over 16 minutes four times the disk and a quarter. The times are new thresholds, since no rate can tell a false file from a true one.

**Four liars in a row** could still hold all lanes for hours. The newest lane now goes from node to node, and each gets an eighth of the time so far. Replacing the oldest lane was rejected, since a true file over a thin link would then never end.
The same test, with six liars, failed without this and takes under half an hour with it. A true file that needs longer than its slice waits until the slices have grown.
