# A handshake that a cut caught held up its link for 10 s after the cut

**Found by.** An independent tester (a model), in the [fix for slow paths](slow-path-never-links.md). No release had it.

**How it showed.** Links failed just after TCP had connected, and stayed cut for 27 s. The validators were linked 9 to 12 s after the cut's end, where release 0.4.0 took 1 to 2 s.

**Cause.** A handshake went on, for up to a minute, while it had bytes in flight. But bytes stay in flight throughout a cut, and TCP repeats them ever more seldom. No other try was made meanwhile.

**Fix.** A handshake ends 10 s after its last read or acknowledgement, or later if the path's measured round trip needs that. The quick tries then take over.

To make TCP repeat a handshake every second, as it does on a link, was considered and not tried. Among 52 validators behind one queue, the repeats of 1,326 handshakes would be more than that link carries.

**Test.** `TestAHandshakeThatACutCatchesIsGivenOneSpan`. In the tester's script all are linked after 1.5 s, and after 1.0 and 1.5 s with lost packets in place of the restart. Its control gives 2.2 s.

**Cost.** A handshake begins again if a queue grows by over 10 s just after it has connected.
If a cut ends within a handshake's 10 s, that still waits for TCP's next try or for the rest of that time, as in release 0.4.0. By TCP's schedule that is up to about 5 s.
