# After the provider gave up a block, a return was dropped, and a bystander's funds were stuck

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The provider's block that passed on 500 from quill to tessel was read by quill, lost, and given up with `--force`. If tessel refused the transfer, or had not read that block, nobody had the 500, and it was called `delivered`.
If tessel had paid it, the books were 500 short. The last holder's funds then came back as `ledger_overdrawn`, or a later return was dropped.

**Cause.** Quill had dropped the transfer as confirmed, so the provider could only skip its number. Every test of [the earlier fix](routed-transfer-arrives-twice.md) had stopped the origin, though it usually reads that block.

**Fix.** From version 6 of the rules, a consumer retains a confirmed transfer until a later block of the provider has counted it too. The provider takes it again from there, and the destination drops it if it is a repeat.
That also brings back a transfer to the provider whose arrival was lost.

- If the lost block had returned the transfer, the retained copy has that refusal, so it is not delivered as well.
- The provider skips numbers only if a proof shows that nothing is retained. A relay's proof for the lost block's place shows nothing.
- A native program of 0.4.0 cannot prove that. So a consumer says in its dating that it retains, and any other is skipped as before.

| Option, by reasoning only | Why not |
| --- | --- |
| Confirm a block later | Each transfer would hold its place in the exit for longer, which lowers the rate that an account can send |
| Always keep the last 8,192 | It covers several lost blocks, but every consumer would hold about 1 MB for good |
| Mend the books by what the destination says | A hostile ledger could then make funds |

**Tests.** `abandoned_books_test.go` in `transfer`. Taking out the retention, the refusal or the check of the proof makes one fail. The tester's four cases hold on real processes.

**Cost.** One more write and one more deletion for each transfer that a consumer sends, which were not timed. The latest packet's transfers stay in its state until the next, but [do not count towards its limit](retained-fills-state.md).
A destination on version 5 [pays a repeat](older-reader-paid-twice.md), and now gets one also if the origin had read the lost block.

## What is still open

The provider still skips a transfer whose origin had read it in two lost blocks, or is on version 5. So it does if a hostile relay leaves the dating out of its proof just then.
`TestTheBooksCountATransferWhoseOriginHasReadSeveralAbandonedBlocks` is expected to fail. Retaining for longer would only move that bound, since nothing says how many blocks `--forget` may give up.
