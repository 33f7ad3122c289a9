# Handshakes from over 4,096 addresses outrun the throttle

Known from reading since [the throttle](charging-links.md) was written, and still open. It has been run on real meshes in one process, over loopback.

**How it shows.** A node remembers, for 2 s, each address whose handshake brought no known peer, and makes those take turns. The record holds 4,096 entries. Further addresses go unthrottled,
bounded only by the 512 handshakes in flight.

**What was mended.** The same record held the peers that are shunned, so during a flood no new one was. They now have their own. `TestAPeerIsShunnedDuringAHandshakeFlood` failed before.

**What was tried.** Every address was made to take turns while the record was full. 400 diallers went round 60,000 addresses, on the four cores that the node had too, and a validator dialled anew again and again for 20 s.

| Every address takes turns | Handshakes a second | The validator's longest wait for a link |
| --- | --- | --- |
| Never, as now | 2,940 | 0.8 s, in 31 links |
| From 4,096 entries | 1,100 | 18.5 s, in 2 links |
| From 256 entries | 90 | 18.3 s, in 2 links |

That trades the processor for the validators' links, which is worse, so it was undone.

**Why no record can do it.** A flood with enough addresses uses each once in 2 s, or only once. Before the handshake, nothing tells such an address from that of a validator that has moved, or dials out from another than it published.
So either both wait or neither does. A fix needs a cheap proof of membership in the first packet, which is a change of the protocol.

**A proof in the first packet** was looked at again once [peers could agree on a protocol](peer-protocol-by-alpn.md), and was not built. This is reasoned, not measured.

- The hello's claim cannot serve, since anyone who has linked once can repeat it.
- A fresh signature by the dialler, with the claim that vouches for it, costs the listener two checks of signatures for each connection. A flood sends false ones, so those checks would need the same throttle.
- A keyed hash is cheap enough, but needs a secret for each pair of validators. Only their signers could derive it, and a validator on 0.3 has none, so it would wait with the flood.

The last is the one to try, once 0.3 no longer has to be a peer.

**Test.** `TestEverySourceOfAHandshakeFloodBecomesASuspect` is expected to fail.
