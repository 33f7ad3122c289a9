# Handshakes from over 4,096 addresses outrun the throttle

Known from reading since [the throttle](../charging-links.md) was written. It has been run on real meshes in one process, over loopback.

**How it showed, until the fix below.** A node remembers, for 2 s, each address whose handshake brought no known peer, and makes those take turns. The record holds 4,096 entries. Further addresses go unthrottled,
bounded only by the 512 handshakes in flight.

**What was mended.** The same record held the peers that are shunned, so during a flood no new one was. They now have their own. `TestAPeerIsShunnedDuringAHandshakeFlood` failed before.

**What was tried.** Every address was made to take turns while the record was full. 400 diallers went round 60,000 addresses, on the four cores that the node had too, and a validator dialled anew again and again for 20 s.

| Every address takes turns | Handshakes a second | The validator's longest wait for a link |
| --- | --- | --- |
| Never, as now | 2,940 | 0.8 s, in 31 links |
| From 4,096 entries | 1,100 | 18.5 s, in 2 links |
| From 256 entries | 90 | 18.3 s, in 2 links |

That trades the processor for the validators' links, which is worse, so it was undone.

**A proof in the first packet** was not built. A signature would need the same throttle, and a keyed hash needs a secret for each pair of validators, which only their signers could derive.

**Fix.** From 256 suspects on, every address takes turns, except those at which a validator of the set has been met, in either direction. The attempt above lacked that exception.
A validator that has moved waits with the flood, but both sides dial, and a node's own dials never wait. The flood was not run again on meshes.

**Tests.** `TestEverySourceOfAHandshakeFloodBecomesASuspect`, which now asks the roster for its verdict and not for its record, and `TestAValidatorsAddressesAreNoSuspectsInAHandshakeFlood`.

**Cost.** During such a flood, new followers and validators on standby wait with it. So does a validator that cannot be dialled and has a new address.
