# One lying node of the provider stopped a TypeScript client whose set had moved far

An independent tester (a model) found it by reading the client.

**How it showed.** In a test, the first node served the provider's headers under a made-up set. Verifying a true header failed, though the second node was honest.

**Cause.** Such a header's certificate is good, so the node's answer counted as good and it kept its turn. The proof failed only later, in `reach`.

**Fix.** As in Go, a proof that fails on fetched headers is tried once more at the next node. Each failure passes the turn on, so a later call gets past more liars.

**Test.** "a node of the provider that sends headers of a made-up set", in `web/client/test/light.test.ts`, failed without the fix. It was not run on a devnet.

**Cost.** A forged header is checked against two nodes before it is refused.
