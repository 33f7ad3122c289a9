# No link could be made over a round trip of more than 1.5 s

**Found by.** An independent tester (a model).

**How it showed.** Other traffic kept round trips at 1.8 s, and the ledger went on over its old links. Two of four validators then restarted, and had no peer after 150 s.

**Cause.** Every try at a connection had 1.5 s, and that never grew. Three other waits were as fixed: 10 s for a handshake, 6 s for a ping, and 10 s for a round.

**Fix.**

| Wait | Now |
| --- | --- |
| A connection | One try stays open for 30 s, and the quick ones go on beside it |
| A handshake | It ends when 10 s, and the time that its path needs, have brought [nothing from the peer or its machine](cut-handshake-hangs.md), or after a minute |
| A ping, and a cut | Two round trips more, by the kernel's estimate or the pings' |
| A round | Up to three times the patience, which [follows late answers](../lateness-makes-no-traffic.md) |

To double the one timeout would have been simpler, but the kernel repeats a try ever more seldom, and the end of a long cut would be found many seconds late.

**Tests.** `TestALinkIsMadeOverAPathThatOutlastsEveryQuickTry`, `TestAHandshakeGoesOnForAsLongAsItMoves` and `TestAPingIsGivenTheTimeThatItsPathNeeds`. In the tester's script the ledger goes on.

**Cost.** A second socket for each peer that does not answer. A stranger that trickles its handshake holds one of the 512 places for a minute, where it was 10 s; a flood still pushes out its own first.
A round trip of over 30 s still makes no link.
