# One table of faulty nodes for both clients

**The problem.** Each client had its own liars, so a cure in Go often never reached TypeScript, and no test noticed.

**The choice.** `client/faulty_nodes_test.go` has the faults and the verdicts. Each client runs the same four errands: a payment with a read of the balance, a list of deposits, a status and an offer of a fee.
The nodes are those of `servertest`, which can freeze, lag and forge any message. A devnet behind proxies would be slower, and could not make a node lag on demand.
`make test` needs only Go, so it runs the Go half, and `make web-test` runs the other. The table replaces Go's own tables for entry nodes and for pages of blocks.

**What it showed.** Two differences. The TypeScript client read a status of any size up to 96 MiB, where Go stops at 512 KiB. Both now have [the same limits](bugs/answer-decodes-to-gigabytes.md).

And on a busy machine, Go gave up a payment as undecided when one node had a full pool and the only other was 200 ms late. It now goes on for its patience, as TypeScript does
(`TestOneFullPoolDoesNotEndASendWhileTheOtherNodeIsLate`). So a sender who reaches only one of several nodes hears of a full pool after 10 s, and not at once.

**Not covered.** Proven queries, since TypeScript can verify only a module's. Takeovers, and refusals by every node, whose verdict in Go depends on timing. Each client keeps its own tests of those.
TypeScript also keeps its liars on a devnet, which stand before every node and not only the first.
