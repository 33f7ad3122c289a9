# After a consumer gave up a block, a later transfer read `returned` and was never refunded

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Quill's lost block had sent 100, which the provider had read. Later alice sent 500, which tessel refused, and meanwhile the 100 came home. Her transfer read `returned`, and she had lost all 500.

**Cause.** Quill's account for funds abroad went back with the block, so it held 100 less than the provider's books. The return found 400 there. It was recorded, and the failure of its payment was ignored.

**Fix.** From version 6 of the rules, a consumer adds what is missing to its supply, with the event of a minting, and pays the return. `--force` had made those funds already, and the provider's books bound them.
It adds nothing for the return of a transfer that was itself given up, whose sender has the funds. For that it keeps each run of numbers that it has skipped.

| Option, by reasoning only | Why not |
| --- | --- |
| Keep the return as a debt, and say `in_flight` | Only another user's departure could pay it, and the last one would wait for ever |
| Pay the 400 | A bystander would bear the loss |
| Also add funds for a new transfer that comes home | That one is refused and refunded, so nobody loses it or is told wrongly |

**Tests.** `TestAReturnIsPaidThoughAnAbandonedTransferHasComeHomeInItsPlace` failed before the fix, as did the tester's script, which now holds. `TestTheReturnOfAnAbandonedTransferMakesNoFunds` guards the exception.

**Cost.** One read for each return of a ledger's own currency, and one entry for each forced loss. A supply can pass its issuer's cap, by at most what the lost blocks sent.
By reading, the return stays unpaid if the supply would pass 2^53 − 1, which no ledger can hold.

The same tester's case of a third ledger that could send nothing, after its peer and the provider had both given up a block, holds on real processes since [early returns are set aside](passed-on-transfer-lost-after-second-fault.md).
