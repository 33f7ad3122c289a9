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
