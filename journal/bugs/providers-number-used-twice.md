# Two deposits shared a number after the provider gave up a block

**Found by.** An independent tester (a model), by reading. It was then shown in one process.

**How it shows.** A consumer takes a transfer from a block of the provider, which operators give up with `--force`. The provider's next transfer has the same number. Both are paid, and their deposits have the same `from_ledger_id` and `transfer`.
A program that tells deposits apart by those two misses the second.

**Cause.** The provider numbers its own transfers by a count that goes back with the block. The [fix for their returns](delivered-transfer-reads-returned.md) does not change that.

**Fix.** From version 6 of the rules, a block of the provider that [follows a stall](../withholding-after-a-stall.md) skips 32 numbers for each millisecond since its parent. That is more than lost blocks can have used in that time, and more than one of them can have skipped.
Only the provider can do so, since it is its own reader. The rate is a new constant: a block holds about 19,000 of its transfers, and no stall is shorter than 3 s.
It skips nothing while 65,536 transfers wait to arrive on the provider itself, since it then reads none of its own.

| Option, by reasoning only | Why not |
| --- | --- |
| Skip the numbers that a consumer has seen | Each proof would need that number, and a transfer that is sent before every consumer has been heard already has its own, in its receipt |
| Return such a transfer, as a consumer does | The provider's numbers are shared by all destinations, so its dating of places in each queue does not say which are used |

**Tests.** `TestTheProviderUsesNoNumberThatAConsumerHasSeen` and the two after it failed before.

**Cost.** Any stall leaves a gap in the provider's numbers, of 320,000 for 10 s, and its own line's counts include those gaps. Stalls must add up to 8,000 years before a number passes 2^53.
