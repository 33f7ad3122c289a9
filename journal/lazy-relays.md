# Lazy relays

Every validator has a relay built in. The question was when it should act.

## The problem

A packet is checked by every node of the ledger that takes it, and nearly all of that is the certificate.
With 150 validators who all sign, on one core of a busy shared machine (three runs of
`go test ./internal/crosschain/consumer -run '^$' -bench . -cpu 1 -count 3`):

| A consumer node's work | Time | Bytes |
| --- | --- | --- |
| A block without a packet (the consumer's rules alone) | 2.6 to 3.5 µs | |
| A heartbeat | 3.1 to 3.2 ms | 9,966 |
| One update of every validator's power | 3.6 to 3.8 ms | 10,954 |
| 180 such updates in one packet | 7.9 to 8.5 ms | 187,740 |
| A repeat, turned away | 0.03 ms | 10,954 |

So an empty packet costs nearly as much as a full one, and what matters is how many there are. The aim
for a whole idle node is 10 ms of CPU a second.

## The options

Only the last was built. The figures for the others are arithmetic on the table, not measurements.

| When a relay acts | A validator's 13 nodes spend on packets, idle | Other cost |
| --- | --- | --- |
| Every relay, at every block, both ways | 24 packets a second: 77 ms/s, half of it in the provider's one process. Twice that if a node checks a packet both on arrival and in the block | 150 copies of each go to the leader. Empty blocks grow by 10 KB on a consumer and 120 KB on the provider |
| Once an epoch, as Interchain Security does | Nearly nothing | A stake change waits for the epoch, and so does a ban |
| Only the coming leader's relay; entries at once, empty packets seldom | 24 packets in 30 s: 2.6 ms/s. On a devnet, in 2 s: 38 ms/s | Each node must tell its relay when its turn is near |

## What was chosen

A relay waits in one long call to each of its own nodes. The call returns when the node is about to
lead, is halted, or has seen a double-sign. Only then does the relay ask where the receiver stands. Some
validator always is about to lead, so every block can hold the newest packet, and it gets one copy.

New entries always go. A heartbeat or a bare acknowledgement goes when the receiver's newest is older
than a fifteenth of the shorter of `trust_period` and `maturity_period`, or 30 s. A consumer thus always
has over nine tenths of its lease in hand, and a withdrawal waits at most two such intervals longer.
Under short periods a large set later proved to need longer pauses; see [one-machine.md](one-machine.md).

Three details follow from being lazy.

- **The age of an acknowledgement is read from the receiver's time too.** By the sender's alone, a consumer
  that stopped just after its last packet would never have its final acknowledgement carried.
- **A failed trip is not repeated.** The next leader's relay asks afresh within a block. A halted consumer
  has no next leader, so its nodes all keep asking.
- **Evidence does not wait for a turn,** and is offered again at each turn of the provider's node until
  the provider has applied it, since a pool is lost in a restart.

A relay on its own has no node that leads, so it acts at every provider block, under the same rule for
empty packets.

## When the turn begins

A turn first began 150 ms before the proposal. Across regions, with 13 ledgers loaded, a stake change then took
2.4 s to be in force everywhere, but in three runs of six the p99 was 3.2 to 3.3 s. The timeline of each
consumer's P showed single blocks that missed a packet which was long final. We put that down to the relay's four
calls not fitting 150 ms on a busy machine, without timing them. The turn now begins 500 ms before, and the relay
makes one more trip at the provider's next block. Five minutes on 43 machines gave a p99 of 2.6 s and a worst
case of 2.8 s. Some shorter windows still held a change that took 3.2 to 4 s, so the cause is not wholly gone.

## A wrong guess

When a backlog changes the set too much for one packet, the first relay halved its step until one passed.
That looked good enough for so rare a case. But each step costs the consumer a block, and in a test with
three changes of the whole set among twelve updates, halving took four blocks where three do. The relay now
bisects for the longest step. That costs it a few more certificate checks, and the consumer none.

## What a relay brings in release 0.4.0

| | Built into each validator | `harbor relay` |
| --- | --- | --- |
| Talks to | The validator's own nodes | The nodes in the profile, moving on when one fails. It follows validators that move |
| Acts | 500 ms before one of those nodes leads, and again at the provider's next block. Also when one is halted, or has new evidence | At those times, and at every provider block |
| Needed | Yes | Only if validators' relays fail |

| A relay brings | When |
| --- | --- |
| New log entries, [transfers](../docs/transfers.md#how-it-works) and evidence | At the first chance. A backlog of minutes is one packet |
| A heartbeat, or an acknowledgement alone | Once the receiver's newest is older than a fifteenth of the shorter of `trust_period` and `maturity_period`, or than 30 s. The wait is at most an eighth of `retire_after`, and for a heartbeat a third of `trust_period` less `clock_allowance` |
| A consumer's header that acknowledges nothing new | Once it is that old itself and still the newest, so that it becomes [the tip](../docs/cross-chain.md#the-tip) |
| The confirmation of transfers | Once 1,024 await it, or after 30 s |

Large certificates cost more to check, so they go less often. A heartbeat waits another fifteenth for every 48 signatures of its certificate, and an
acknowledgement for every 20, but neither longer than 30 s in all.

A consumer takes a packet on these terms:

1. The header is newer than the last one applied. A repeat is turned away before any signature is checked, unless it is the newest and proves new [transfers](../docs/transfers.md#how-it-works) within the lease.
2. The updates chain from the consumer's place in the log to the header's. Some may be repeats, which a node cuts off
   before it pools the packet; none may be missing.
3. The header's certificate is a quorum of the provider's set at that block. The consumer works that set out from the updates of earlier blocks.
4. Those signers hold over a third of the set that the consumer trusts, the one after its last update.

A packet is **fresh** if its header is at most `trust_period` older than the block that applies it. A fresh
packet makes its height the new P, and its set signs from the next block. An older packet moves only the consumer's place
in the log and the set that it trusts, and not its P. So a consumer is never handed to validators that have since gone. An old
heartbeat is refused.
