# One node that sent junk held a Go reader for over an hour

**Found by.** An independent tester (a model), in the area of the clients. It was new since 0.2.0, with [the time that bytes earn](thin-link-reader-stuck-for-good.md).

**How it showed.** One of four nodes answered `GetBlocks` with endless bytes at 20 KB/s, and the links to the other three dropped for 10 s. `harbor events --follow` showed nothing for the 400 s that the tester waited.
TypeScript took 110 s, and the program of 0.2.0 one.

**Cause.** A round asked each node once, and ended only when all had failed. The junk earned time until 96 MiB had come, which is 84 minutes.

**Fix.** While an answer goes on arriving, both clients ask the nodes that have failed again, in turn: Go one every 5 s, TypeScript one every 4 s. That leaves out a node which sent at length before it failed,
since it would starve the one that has a thin link to itself. For that case, and for junk that has the link to itself, Go now ends a try after two minutes, as TypeScript did.
The bound on bytes stays, since a fast link carries a great deal in that time.

**Tests.** `TestJunkDoesNotHideNodesThatAreBack`, and in `links.test.ts` "a node that sends junk does not hide one that is back from an outage". Both use a simulated clock.
In the tester's script Go now takes 1 s and TypeScript 2 s.

**Cost.** After an outage of over two minutes, junk can still delay a read by two more. A block that needs over two minutes of the link no longer reaches Go, where large socket buffers could carry it before.
