# A TypeScript follower fell behind when most quick blocks held a deposit for it

An independent tester (a model) found it. At 15 deposits a second and a round trip of 150 ms, the follower was 35 s behind after a minute. [Larger pages](ts-events-fall-behind-quick-ledger.md) had not helped with this.

**Cause.** Each block with a match needs a call for its memos, and the reader made those in turn.

**Fix.** After a match, `Placer` begins on up to 32 more blocks of the page. Those calls ask for at most 64 transactions in all, and end when the caller aborts or leaves the loop. A call that fails is made again in its block's turn.
In the tester's script the lag now stays between 0.4 and 0.7 s, and that of `harbor events --follow` at 0.3 s.

**Not taken.** Fetching whole bodies in one call, as Go does. TypeScript has no code to check a body, and a busy ledger's are large.

**Wrong guesses.** The first version had two regressions, which an independent tester (a model) found.

- It counted only blocks, in the belief that pages shrink to one block on a thin link. They shrink only if `GetBlocks` itself is slow. At 64 kB/s, calls for blocks of 100 payments starved each other and were made again: 2.1 times the bytes, and 98 s for 47 s.
- Its calls had no signal. In an outage, an aborted reader made 731 more calls in 10.5 s, and kept Node alive until `patienceMs`.

With the bound and the signal, that read takes 46 s and 1.03 times the bytes, and an aborted reader makes no call. The follower above stayed 0.5 to 1.2 s behind, on cores that other tests shared.

**Test.** "the memos of a page's blocks are read together", in `web/client/test/quick.test.ts`, and `ahead.test.ts` beside it for the bound and the end of the calls.

**Cost.** One call covers a block's transactions from its first match to its last. A block in which those are more than 64 is not read ahead, and still costs its own round trip. Results that are read ahead are decoded twice.
