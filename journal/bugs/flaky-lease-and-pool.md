# Tests that raced a lease, and one that wanted 1,200 transactions a second

**Found by.** A model that ran the tests on [overloaded cores](flaky-halted-search.md). Another repeated and traced the failures. In both cases the test was wrong.

## Payments that the provider must not read

**How it showed.** Beside 15 other devnets and six busy loops on four cores, all three tests that hold v3 behind a retiring ledger failed: a payment was refused as halted.

**Cause.** They paused the relays so that the provider would read no more of quill. That also stopped the renewal of quill's lease, so four payments had 10 or 12 s. Two tests of successors had 20 s for similar steps.

**Fix.** During those steps the five tests carry the provider's blocks to quill themselves, and nothing back. Their settings, steps and assertions are unchanged.

**Test.** In the same run, the new tests passed 15 of 15. With a pause of 15 s before the payments, the three fail without the one-way relay and pass with it.

## A chain of 36,000

**How it showed.** With 16 copies and eight busy loops on four cores, `TestChainSentDuringAnOutageArrivesHeadFirst` failed 5 times: the chain was not pooled within 30 s.

**Wrong guess.** That the sender kept starting over. Each of 16 traced runs had one stream, and no copy.

**Fix.** The test fails if the pool stops growing for 30 s. The chain must still be pooled whole and in order, and be saved within its lifetime of 100 s.

**Test.** It passed 16 of 16 runs under that load.

## What stays

`TestFrozenProviderNodesDoNotMakeAnUndonePaymentASuccess` got `unknown` once, while three copies of the client's tests under the race detector shared four cores with two devnets and two busy loops.
By reading, the successor's node answered, and the node with the payment was over 1.8 s late. Asking only the latter would drop a case, so the test is unchanged.
