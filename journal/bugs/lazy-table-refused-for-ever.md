# A native handler with a one-time set-up of over a second was refused for ever

Found by an independent tester (a model). It came with [the trial of each new transaction in a child](recursive-handler-kills-nodes.md), and release 0.4.0 does not have it.

**How it showed.** A handler builds a table on first use, in 1.5 s. Every call was refused as a runaway.

**Cause.** The trial ended the child after a second of processor time, before the table was built. The next child began again.

**Fix.** A trial that overruns goes on in the background, for up to a minute, and admission does not wait for it. If it ends, that child makes the next trials, with its table.
For 3 s the sender is told to send again, and after that it is refused. A transaction that overruns a fourth time in one child is slow each time, and is refused too. A node had one such overtime at once, and [now has two](runaway-undoes-set-up.md).

| Tried or considered | Result |
| --- | --- |
| A longer first trial | Not built. Every runaway would hold up admission for as long |
| Answer `pool_full` meanwhile | The command reports that at once, so two of the script's five calls failed. After `expires_too_soon` both clients send again by themselves |
| Refuse only when the overtime has failed | Clients give up after 10 s, so the sender of an endless loop never learned the reason. An existing test showed it. Hence the two limits |

**Test.** `TestAHandlerMaySetItselfUpOnFirstUseButNotBeSlowEachTime`. On real processes, all five calls of the tester's script succeed.

**Cost.** An endless loop is refused after about 4 s instead of 1 s, and keeps one core of each node that it reached busy for a minute. A node has up to two more children.

**Limits.** A set-up of over 4 s has its first transactions refused, and one of over a minute still never ends.
