# TypeScript called a payment refused as halted while a node held it

**Found** by an independent tester (a model), in the area of the TypeScript client.

**How it showed.** Three nodes said `halted`, and the one that held the payment said `catching_up`. `send` threw `RefusedError`, and the payment was saved after the halt.

**Cause.** It counted tries, and not nodes. A passing refusal was a try, and concurrent sends share the turn, so four tries need not reach four nodes.

**Fix.** A halt is reported only once every node has given a lasting refusal, has refused the connection, or serves another ledger.

**Test.** "a node that is catching up may hold a payment through a halt…" in `failover.test.ts` failed without the fix. No test has concurrent sends.

**Cost.** While a node is catching up, a send to a halted ledger waits. Concurrent sends still share the turn, so they may need several rounds to hear every node.
