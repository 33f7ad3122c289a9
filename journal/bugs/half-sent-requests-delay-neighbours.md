# A flood of half-sent requests delays honest callers from the same address

**Found by.** [Tests under injected delays](../tests-under-delay.md#what-is-left).

**How it shows.** While one address floods a node with requests that never end, 15 of 50 honest callers from that address waited 4 to 9 s, and once 25 s. Callers behind one proxy share an address. Other addresses have their own lines.
A tester also saw a p99 of 3.3 and 5.8 s for payments beside 200 unread event streams from the same address. That was not traced.

**Cause.** New connections wait in one line for each address, and nothing is read from them until their turn. The newest and the oldest go in turn, so a flood that goes on pushes an honest caller into the middle.

**Considered, and not built.** A line in order of arrival would put each caller behind the whole burst before it, which is why both ends are served.
The node could peek at waiting sockets, and let whole requests go first. But a flood could then send whole headers and half a body.

**Open.** `TestAWholeRequestDoesNotWaitBehindItsHostsHalfSentOnes` is expected to fail: a whole request amid 100 half-sent ones is let in almost last. Have a proxy read whole requests before it passes them on.
