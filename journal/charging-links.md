# Charging a link for every frame

## The problem

The engine charged a peer for each message. Whatever did not come to a message never reached the engine, and was free: pings,
pieces of one byte, TLS records and handshakes. The `hostile` scenario now has a step for each, with sixty keyless links to each of two validators.

Honest p99 in ms, for five validators at 2,000 tx/s. They shared three cores with the load and the flood. Each figure is one run of 10 s,
from `harbor-lab scenario hostile --seed 1 --duration 10s --only STEP`. Calm was 1,031 to 1,039.

| Step | `0438178` | Now |
| --- | --- | --- |
| `link-pings` | 9,343 | 1,039 |
| `link-pieces` | 3,391 | 1,039 |
| `link-records` | 1,383 | 1,039 |
| `link-handshakes` | 1,207 | 1,039 |

## What we chose

**Prices, not rules of form.** We could have dropped a peer for a short piece or a second ping. That cures two floods, and leaves TLS records
and packets of one byte, which an honest path may also make. So the socket's reader pays for each read, and for each byte that turns out
not to be a message's. Messages earn the price back, since the engine charges for them, so an honest link never rests.

**Two bounds on strangers,** because their cost arises in two places. Reading goes through the throttle that the API uses, so hosts take turns.
Work in the engine has a budget that all strangers share. While that is in debt each earns an eighth. Dividing the income by the number of
strangers would have let sixty idle links starve an honest follower. Passing over all strangers while the shared budget is in debt would have let one do it.

**Handshakes go by their source's record.** No key is proved before the costly part. Throttling every handshake to 50 a second would add
up to 3 s to a restart among 150. So only an address whose handshake has just brought no known peer takes turns. A flood from over 4,096
addresses outruns that record, and is bounded only by the 512 handshakes in flight.

**Charging pings made a new way to frame a node.** Anyone can knock in a peer's name, and each knock made the node ping that peer, who would
now charge it. Knocks cause one ping a second at most.

## A pause is not a cut

`TCP_USER_TIMEOUT` also runs while the peer's window is closed, so a link that was paused for 10 s ended after 5. Shorter pauses would not cure that:
reading one small message between two of them does not open the window. The sweep now asks `TCP_INFO` whether TCP is trying again and hears
nothing, which a paused peer's kernel never causes. A cut is found in 5 to 7 s by the sweep's arithmetic, where it was 5. That time was not measured between machines.

## The prices in release 0.4.0

| The budget | Rule |
| --- | --- |
| It earns | 2 ms a second. For each final block it also earns 1 ms, plus 4 µs for each KiB of the block. It can save up 100 ms, and a stranger starts with 10 ms |
| It pays | 10 µs a message, 1 µs a KiB, 3 µs for each forwarded transaction that was of no use, and 2 ms for a packet or evidence that fails |
| Waste | 15 µs for each transaction that it offered to a leader, which was checked and then expired, could not be paid for, or was in none of the next four blocks. This never takes it over 12.5 ms into debt |
| In debt | Its forwards are passed over unread. Its votes still count |
| Over 50 ms in debt | Its link is not read until time has paid, so TCP holds it back |
| Answers | Shards and candidates that it asks for come out of an equal allowance, kept apart, so that asking never delays its votes |
| Strangers together | Eight peers' earnings. While they have spent more, each earns an eighth, and a new link starts in debt |
| A forgery | It is dropped, refused for 5 s, and left in debt |

Each link has a second budget for all that it reads, whether or not the bytes make a message:

| The link's budget | Rule |
| --- | --- |
| It pays | 5 µs a read of the socket, 1 µs a frame, 0.25 µs for each byte of framing or TLS, and 200 µs a ping or pong |
| It earns | 2 ms a second, and what an honest message costs to read. It can save up 100 ms. In debt it is not read |
| Strangers together | A twentieth of a core, at those prices plus 25 µs a message and 3 ns a byte. The host that has lately used least goes first |
| Handshakes | After a handshake that brought no known peer, that address's handshakes wait their turn for 2 s. All such addresses together get 50 a second |

A link that is not being read stays up for as long as its peer's machine answers. One whose bytes go unacknowledged for 5 to 7 s
is ended and dialled afresh, on Linux.

A faulty leader cannot make validators check a huge block. Until a quorum has vouched for a block, a validator checks at most twice as much of it as it
has lately offered to take. That bound doubles after each block that fails at the same height. From a skipped block it keeps only as many
transactions as the next block could hold, and it does not charge the leader for those.

A full node shares its places for strangers so:

| Who | Rule |
| --- | --- |
| The older half of the links | They stay |
| A follower, or a stranger with a key | If the other kind has more than its half of the remaining places, it takes one of those at once |
| Otherwise | It takes the place of one of its own kind that has been linked for 20 s. If there is none, it is refused and dials again |
| A member of the set | It needs no place, from the block that seats it |

Each node chooses at random who gives way, so a stranger that loses one link usually keeps others.
