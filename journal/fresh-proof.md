# Fresh proof

Three bugs had one cause: a node that had been out of touch believed whatever it read next. Bytes wait in a socket for as long as a process is frozen, so the
time of reading proves nothing.

**Rule.** Once out of touch, a node is current again only by something that cannot be old: a block stamped under 3 s ago, a new link, or the answer to
an `Echo` that it sent since. The young block is needed for a node behind a partial cut, whose own links reach under a third of the power. The echo is needed for a ledger that makes no blocks.

| Option | Why not |
| --- | --- |
| Drop every link on waking | A host that is merely overloaded would be swamped with handshakes |
| Ask for a `Status` | Its answer names no question, so an old one looks the same |
| The link's own ping | Its answer does not carry the peer's height, and the engine is not woken by it |
| A bound on the block's age that grows with the patience | A freeze raises the patience to its ceiling, which made blocks of 14 s fresh |

An echo goes to a peer only when that peer speaks, and once a second at most, so a node that hears nobody sends none.

**Sleep.** Go's monotonic clock stands still while a machine is suspended. The first attempt had the engine compare its two clocks, and refuse clients after any leap.
`TestALeaderWhoseClockStepsBeforeItsOpeningKeepsItsRound` failed on that. Now the real clock adds forward leaps of the wall clock to the uptime, and the engine sees an ordinary freeze.
So a clock that is set forward by over a second makes the node's timers fire early once. Neither the simulator nor that test has this effect, since their uptime is their own.

**What is left.** A freeze that ends before the next certificate is overdue by 2 s goes unnoticed, so an answer can be a few seconds old. So can one that trails by the three blocks that are allowed.
A slow link is no freeze, and this rule did not notice one at all. So [a proof now runs out](bug-slow-link-serves-stale.md).
