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
A slow link is no freeze, and this rule did not notice one at all. So [a proof now runs out](bugs/slow-link-serves-stale.md).

## The rules in release 0.4.0

The first takes about half a second on a local network, and a second across continents. A node finds out by asking its peers where they stand. It does not ask merely because
a block is a little late, since on a full machine every node would then ask at once.

| It asks | When |
| --- | --- |
| Eight peers, spread by distance | It has skipped the round, and its [path](../docs/peer-protocol.md#a-way-round-a-cut) to one of the leaders is broken. Or else the round has lasted five times the patience |
| Eight more at once, twice at most | Between a third and two thirds of those asked have answered |
| Eight more each second | It has not yet heard from over a third of the power. If no more than a third of those asked answer, it counts as cut off meanwhile |
| Each second, the eight that it has not heard for longest, if that is over 7 s | A block is 4 s overdue. It can then [name who is down](../docs/explorer.md#who-is-down) |

So a ledger that has stalled or halted stays readable while over a third is in touch. A faulty leader can feign a broken path, but that sets off only these few questions.

Messages can wait in a frozen process's sockets, or on a slow link, so peers that seem level prove nothing. A node therefore keeps the latest moment at which
it provably lacked no more than three blocks. It answers a call only if that moment is at most 5 s before the call began. Three things give such a moment:

| Evidence | The moment |
| --- | --- |
| A new block | When the next one is due, by this one's stamp and the node's clock |
| An `Echo` that over a third of the power has returned without being far ahead. A follower needs one validator that is current | When the node sent it. A new link counts as an echo |
| A [proof of standing](../docs/consensus.md#proving-a-ledgers-standing) that a caller asked for | When the node asked its peers |

While blocks come on time, the first is enough. Now take a ledger that halted a minute ago. Its nodes send no echoes, and their evidence has run out.
A query arrives at one of them. That node sends an echo to the largest third of the validators, or to eight if that is more. It answers the query a round trip
later, and any other for the next 5 s at once.

- A query waits for a second plus twice the time that the last echo took. A status or a transaction waits for a second at most. Nobody waits at a node that is cut off or behind.
- If some do not answer within the [patience](../docs/consensus.md#leaders-and-time), or half a second if that is more, others are asked in their place. A peer that owes an echo gets no other for 5 s.
- A follower's echo counts as a query at the validator, which first renews its own evidence if that is over 2 s old.
- A node that was cut off or frozen needs evidence from after that: an echo, or a block under 3 s old while no validator says that it is far ahead. A validator sends those echoes as soon as it hears a third again.

A block that changes the set lets the ledger go on without those who committed it. So a validator that is locked on such a block returns no echo, and does not count itself.
For the same reason, a new link counts only if the peer has no lock, and a peer that is ahead only if it says that it is current. A ledger that stalls under such a lock is unreadable until that height ends.
A validator under R4 may have forgotten such a lock. It does not count itself, and needs a third of the power that is not under R4.

A slow clock would make late blocks look new. So the node also compares their stamps with a monotonic clock, and a delay that began after its first blocks can hide only 2 s.
A wall clock that leaps forward by over a second counts as a sleep, since a suspended machine's other clock stands still.
