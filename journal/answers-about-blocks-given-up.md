# Answers about blocks that were given up

A vote or a forced takeover can end a ledger below its newest block. Nodes that missed the news still hold the later blocks, with true certificates.
An independent tester (a model) got two wrong answers from that. In both, a client had taken silence for a "no".

## "Expired" for a payment that was undone

[TypeScript said `ExpiredError`](bugs/ts-calls-undone-payment-expired.md) for a payment in a block that a vote gave up, because its search stopped at the recorded end.
Go searched on, but said the same whenever no node in reach held the block. "Expired" says that the payment was never saved. A merchant who holds its receipt needs to hear that the receipt is void.

| Option | Verdict |
| --- | --- |
| Offer the bytes to every node first, or search past the end | Each finds the block only if its holder answers. If that node is silent, the answer is as wrong as before |
| Say `unknown` unless a node shows the block | Never wrong, but the block may not exist. The payment would be [unknown for ever](bugs/known-11-unknown-for-ever.md), though it is proven not to count |
| Say `undone` in both cases | That says that it was saved, and comes with a receipt |
| **A status that claims only what is proven** | Chosen: `void`. No block that counts holds it, and a receipt may exist |

The record of the end says how it was decided. After closings no later block exists, so the answer is still `expired`. After a vote or a takeover, both clients search on past the end for a moment:
Go with its survey of all nodes (3 s), and TypeScript with its brief look-up (2 s). No timer was added. That search can only sharpen `void`, to `undone` if it finds the payment, or to `expired` if a block outlives it.

## A query answered from an undone block

The clients asked the provider about an answer only if its block looked over 5 s old, and took the answer if the provider stayed silent. So a silent provider or a slow clock each let an undone balance through.

| Option | Verdict |
| --- | --- |
| Prove the ledger's fate for every query | Each `harbor balance` would wait for a block |
| Keep the 5 s, and fail if the provider is silent | A slow clock still passes. And no stalled ledger could be read in an outage that takes the provider too, which is when operators look |
| **Go by the lease** | Chosen. The provider retires a ledger only a maturity period after its last lease has ended, so no block is undone while its lease runs |

A consumer's node now gives the end of the lease and its own clock with every answer, and the proof covers the lease. The answer stands if the lease has not ended by the client's clock, the node's clock or the block's own time.
Go also goes by the newest block of the provider that it has seen. Otherwise the client needs the recorded end, or a proof that there is none. Without either, the query fails as unknown.

The block's own time matters because validators who missed a retirement can add a block for a late packet. That block looks recent, and is past the end.

A running ledger now takes no further call even at 10 s blocks, where half of the answers used to look old. The price was that a halted ledger could not be queried while the provider was down, [which is now mended](bugs/halt-without-provider-answers-nothing.md).
With the default `trust_period`, the provider must be down for a day before a ledger halts for that reason.

Nodes of 0.3.0 give no lease, so their answers are still judged by the 5 s, but silence now fails there too. From version 5 of the rules, which the proof shows, Go demands the lease.

## What cannot be mended

**Whether a void transaction was ever saved.** Take two histories that agree up to the recorded end. In one, the validators who are now gone committed a further block with the payment. In the other they did not.
Every node that is left says the same in both. So any answer that tells `undone` from `expired` is wrong in one of them.

**A slow clock together with a lying node.** Let a new client make one query of a running ledger at noon, and record the answer. It must accept that answer without a further call.
Days later a vote gives the block up. Now let a new client with the same profile, whose clock shows that same noon, ask a node that replays the recording. It sees exactly what the first one saw, so it accepts too.
The clock must be slow by over a maturity period, which is five days by default, or half of that if the provider is silent. An honest node whose clock has the same fault acts like that liar.
Only a nonce tells the two apart. A program that cannot trust its clock calls `CheckKept` with the answer's height in Go, or `standing()` first in TypeScript.

## Tests

Three tests in `client/closing_test.go` and three in `web/client/test/ending.test.ts` failed before the change. Three older tests had asserted more than was proven:
two expected `expired` on a ledger that no quorum had closed, and one read a halted ledger without the provider. They now expect `void` and a failure.
