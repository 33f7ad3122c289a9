# Go's reader was still stuck behind a burst, on a link of 18 to 24 KB/s

**Found by.** An independent tester (a model), in the area of the clients, while testing [the last such fix](thinner-link-still-stuck.md).

**How it showed.** Behind two blocks of 8,192 payments, `harbor events --follow` reported nothing in 520 s. TypeScript got through at 20 KB/s, and Go at 30.

**Cause.** There were two, both of HTTP/2, which TypeScript does not use here.

- A body yields nothing of a frame until all 16 KiB have come. Below 27 KB/s that is over 0.6 s, so a node that was sending seemed silent, and got rivals even in the round that should have none.
- A call that is given up leaves its connection open, and all that the node has written still arrives. The four nodes had 1.5 to 2.2 MB each in their sockets. So the last round never had the link to itself.

The tester had inferred the first. With only that mended the reader was still stuck, and `ss` showed the second.

**Fix.** The bytes on a connection count ahead of the body, by up to one frame, so other calls' bytes can add little. A page that is given up after over 0.6 s of arriving ends its connection, unless another call is using that.

**Tests.** `TestAFrameThatIsStillArrivingIsNotSilence` and `TestASlowPageThatIsGivenUpEndsItsConnectionUnlessThatIsShared` run real HTTP/2 under a simulated clock.
The tester's script takes 203 s at 24 KB/s, and 309 s at 18.

**Cost.** A new connection after such a page. One that another call shares, such as a sender's stream, still carries the rest of the page.
