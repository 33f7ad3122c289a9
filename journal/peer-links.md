# Peer links

A node of a full set has 149 links and moves about 150 shards of 3 KB each way every second. One
32-core machine should hold 1,950 such nodes, which leaves each 16 ms of CPU a second for everything.
So the question was what a message and an idle link cost, and how 145,000 links come up without
paying twice.

## What a message costs

The benchmarks in `internal/p2p/peer/cost_test.go` run one node against 149 peers in a second process.
The node sends each peer a shard every second, and gets them back all together or spread over 200 ms.
The figures are the node's CPU in ms/s: median and range of three 10 s runs, on loopback in a shared
32-core AMD EPYC virtual machine, with `GOMAXPROCS=1`. The first two rows were one-line variants of the third.

| Design | Together | Over 200 ms |
| --- | --- | --- |
| A goroutine is started to write; ordinary system calls | 5.3 (5.3 to 6.2) | 14.5 (13.4 to 15.8) |
| The sender writes; ordinary system calls | 4.9 (4.0 to 5.1) | 15.0 (13.3 to 15.8) |
| **The sender writes; raw system calls** | **4.0** (3.9 to 4.3) | **8.5** (6.8 to 9.3) |

I expected the hand-over to a writer to be the main waste. It is barely visible. What costs is waking
a sleeping process: the same messages cost two to three times as much when they come one by one.
An ordinary system call in a process that was idle also wakes the Go runtime's monitor thread, and a
raw one does not, which is the likely reason that the last row nearly halves that case. A raw call is safe here because
the socket never blocks. The sender still does the write, since a link then needs no goroutine for it.

For that, TLS must never wait in a write, and `crypto/tls` cannot resume one that failed halfway. So
it writes into a borrowed buffer, and the link flushes that with one call. A goroutine is started only
when the kernel does not take it all.

Idle processors cost too. With `GOMAXPROCS=32` the last row was 11.4 for shards together, with 41 threads
in place of 5 or 6.

A reader makes two calls for a lone message: one that returns it, and one that finds the socket empty.
Leaving out the second looked attractive, but it takes 0.8 µs, or 0.12 ms/s. And since Go's poller is
edge-triggered, a reader that stops at a short read misses a close that came together with the last data. It stayed.

## What an idle link costs

One timer looks at all links every 2 s. A ping follows an urgent message that nothing has answered for 2 to
4 s, and 6 s of silence after it ends the link. Otherwise a link is pinged about every 2 minutes. TCP's
keep-alive is off: a frozen process's kernel would answer it. Over 4 minutes an idle node used 0.29
ms/s (0.36 with two processors), and 18 KiB of heap and stack a link. A first run gave 0.52, but that
benchmark itself woke every second.

## One handshake a link

A restarted node's peers are up to 2 s into their back-off, so it has to dial all of them itself, and
soon. But if every starting node dials at once, a network that starts together does each handshake twice.

The pair of keys decides who dials first, and the other waits 25 ms. On a busy machine that is less
than a handshake takes, so the dialler also puts the start of its ID and key in the TLS server name.
The other side turns it away before any costly work if it has a link or is making one, and holds its
own dial back if it lets it in. That name proves nothing, so a dial gives way only three times in a row.

At first a dialler gave way once, and checked for the other's connection only before connecting. That gave
1.09 handshakes a link for 60 nodes on two processors, and about 1.25 when the test ran starved of CPU,
which failed it. Checking again after connecting, under the lock that the listener uses, and giving way
three times gave 1.00. A restarted node has its 149 links in about 60 ms.

If two connections do complete, the side with the lower ID keeps the first and tells the other. A rule
that each side applies alone, such as "keep the one dialled by the lower ID", would have to replace a
link that is already in use.

## The handshake is the restart rules' challenge

R1 and R2 need answers that were given after the node started; a recorded answer from before would let
it sign where its former self did. The plain way is a random challenge that each peer signs together with its position.

A link gives the same without another signature. The node draws its TLS key at each start, and session
resumption is off, so every link has a full handshake in which the peer's TLS key signs a transcript
with this node's fresh random values. The peer's hello binds its signing key to that TLS key and to
the ledger. So whatever arrives on a link was sent after this process started, by a process that holds
the signing key. Nobody else can replay it or pass it on.

That rests on two things in the layer above. A peer must read its position after it hears of the link,
never send one that it kept. And an answer counts only for the keys of the link that it came on. What
is given up is a proof that a third party could check, which the rules never need.

## Losing a link, never a message

A full queue ends the link. Dropping messages would leave the sender guessing what to repeat, while a
new link has one clear meaning: say again where you stand. Bulk is cut into 16 KB pieces so that votes
can pass between them, and `TCP_NOTSENT_LOWAT` keeps the kernel from holding megabytes that they could not pass.

None of this was measured across a wide network here, only on loopback.

## Links after a fault, in release 0.4.0

| Event | What a node does |
| --- | --- |
| An urgent message that is not itself an answer gets none for 2 to 4 s | It pings the peer, and ends the link after 6 s more of silence. With over 30 links, it spares a peer whose machine has acknowledged the message and whose vote is in the newest block |
| A short cut heals | TCP sends again within a second, or twice the path's own timeout if that is longer. Before Linux 6.15 the wait can be as long as the cut was, and [carriers](../docs/peer-protocol.md#a-way-round-a-cut) bridge it |
| A dial gets no answer | It tries again about once a second |
| A dial is refused | That process is down, and will dial by itself when it starts. So the node waits up to 50 ms for each member of the set, or 2 s if that is longer |
| A name has several addresses, and one connects but does not answer | After 1.5 s it tries the next. That is how it finds the standby of a frozen host |

A link pings every two minutes or so, or every ten among 150 validators. It also pings within 2 s when the clock at either end is set, and every 10 s while the gap is over 100 ms.
