# A TypeScript follower fell behind when most quick blocks held a deposit for it

An independent tester (a model) found it. At 15 deposits a second and a round trip of 150 ms, the follower was 35 s behind after a minute. [Larger pages](bug-ts-events-fall-behind-quick-ledger.md) had not helped with this.

**Cause.** Each block with a match needs a call for its memos, and the reader made those in turn.

**Fix.** After a match, `Placer` begins on up to 32 more blocks of the page. Pages shrink to one block on a thin link, so nothing is read ahead there. A call that fails is made again in its block's turn.
In the tester's script the lag now stays between 0.4 and 0.7 s, and that of `harbor events --follow` at 0.3 s.

**Not taken.** Fetching whole bodies in one call, as Go does. TypeScript has no code to check a body, and a busy ledger's are large.

**Test.** "the memos of a page's blocks are read together", in `web/client/test/quick.test.ts`.

**Cost.** Up to 32 calls may be on their way when a caller stops reading. They end by themselves, in an outage after `patienceMs`.
