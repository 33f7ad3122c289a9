# The supervisor and the devnet

## The problem

A validator runs 13 ledgers, and cost and toil are why operators left replicated security. So one file
and one command must run them all, and a new ledger must need no restart. The same supervisor runs a
devnet, where 150 of them and 1,950 nodes share one machine. That case set most of the design: with
`pid_max` at 32,768 even threads are scarce, and a test that kills or pauses anything must leave nothing behind.

Figures below are single runs on a 32-core machine that other jobs were using too.

## One process for each ledger

The alternative, all ledgers in one process, would share one heap and one scheduler. A ledger that
overloads or panics would then take the others with it, and a builder's application could not be a
separate installed program. It was not built.

## A socket on standard input

Each child's standard input is one end of a socket pair. It carries the node's configuration and the
list of blocked peers, and its end tells either side that the other has gone. This replaced three things:

- **Signals.** A node with Go's signal handler had 10 threads in a 4-validator devnet. Without it, it has 7
  there, and 5.4 on average in a 150-validator one, where `GOMAXPROCS` is 1.
- **A blocked `wait`.** `exec.Cmd.Wait` holds a thread for each child. The supervisor calls it only after
  the socket has ended, and has 6.5 threads.
- **Watching the parent.** A paused process reads nothing, so Linux also gets `Pdeathsig`. On macOS the
  rule for orphaned process groups should do the same. That compiles, but has not been run.

Each order holds all that the supervisor wants, so nothing queues for a paused node.

## Following the provider

A verified query for every provider block would cost each supervisor a certificate check a second.
Polling less often would slow every launch. Instead the provider's own process reads the list of ledgers
after each block and wakes the supervisor only when it differs. The supervisor then acts on verified
queries. Idle, it takes 0.2 to 0.3 ms of CPU a second and 6.5 MiB. A launch takes payments after 2.4 s,
3.4 s with 100,000 funded accounts, and 6.4 s with 150 validators.

Readiness and warnings come from each node's public API, not from the socket, so "ready" also means
that users are being served.

## Starting 1,950 nodes

The first guess was that everything could start at once, since 150 validators with two ledgers did, in
11.8 s. With 13 ledgers, at low priority on the busy machine, the first node had not caught up after
130 s and 41 core-minutes. Two ledgers pinned to five cores failed the same way, with 515 core-seconds
spent on 22,350 links whose handshakes should need about 30. The likely cause is handshakes that time
out and start again; that was not confirmed.

So a devnet's supervisors start with their nodes held, and it releases a wave of ledgers at a time: about
1,000 links for each core. On the five cores the provider then came up, though the second
ledger stalled. On the whole machine the first six ledgers took about 20 s. That run had started ten
of the 13 by 120 s, with other jobs taking a third of the cores. An idle node of a
150-validator ledger took 14 to 18 ms of CPU a second, which for 1,950 is 27 to 35 cores, so the limit
there is the node's idle cost. See `docs/performance.md` for where that stands.

## Ports

A validator needs 64 ports in a row, most of them for ledgers that do not exist yet, so finding them
free proves little. A devnet holds a UDP socket on each block's first port. The kernel makes that
exclusive among all users and frees it however the devnet ends.

A stopped devnet needs the same ports again, since its addresses are in the provider's state. New devnets
therefore avoid blocks that a stopped one has claimed, through links in the temporary folder. The first
version linked to the devnet's folder. Reusing one path kept 110 dead claims alive, the 352 blocks ran
out, and a stopped devnet lost its ports. A claim now points at a mark that goes with that devnet's files.

The blocks were placed below 32768, where Linux starts its outbound ports by default. Where that range is wider, `devnet up` failed with
"address already in use": between the check of a port and its node's start, the kernel had given it to a relay's connection, or to a
supervisor's control listener. Only peer links shared their ports, and no sharing helps against a listener. Choosing blocks outside the
range is not enough, since `1024 65535` is a common setting. So an exposed port is held by a socket that is bound and does not listen.
The kernel's own choices pass over it, and a node can listen beside it. Handing listeners down from the keeper would do as well, but
a stopped node's port would then accept connections, and the laboratory's faults would no longer look like a dead host.

## Controls

A Unix socket's path is limited to about 100 bytes, which a home in a test's folder passes. The controls
use a loopback port and a token in a file of mode 0600. Whether a supervisor runs is asked of a POSIX
lock, which names its holder, so no stale pid is ever signalled and no token goes to a port that has changed hands.

## Keys

Only the signing key need be on the host. Approval is the operator's transaction, so `auto_approve` needs
that key there too, and is off by default: it would also let anyone fill the 31 consumer slots. Every other
change can be sent from elsewhere with the validator's public record.

A rotation restarts the nodes with both keys before it publishes the new one, so no ledger ever expects a
key that its node lacks. A second rotation is refused until every ledger has taken up the first.

Being outside a consumer's set is not enough to stop, because an update still on its way may seat the
validator. It is safe once that consumer's P has passed the block that removed it for good.
