# Two deposits can share a number after the provider gives up a block

**Open.** An independent tester (a model) found it by reading. It was then shown in one process.

**How it shows.** A consumer takes a transfer from a block of the provider, which operators give up with `--force`. The provider's next transfer has the same number. Both are paid, and their deposits have the same `from_ledger_id` and `transfer`.
A program that tells deposits apart by those two misses the second.

**Cause.** The provider numbers its own transfers by a count that goes back with the block. The [fix for their returns](bug-delivered-transfer-reads-returned.md) does not change that.

| Option, by reasoning only | Why not |
| --- | --- |
| Skip the numbers that a consumer has seen | Each proof would need that number, and a transfer that is sent before every consumer has been heard already has its own, in its receipt |
| Return such a transfer, as a consumer does | The provider's numbers are shared by all destinations, so its dating of places in each queue does not say which are used |

**Test.** `TestTheProviderUsesNoNumberThatAConsumerHasSeen` is expected to fail.
