# A saved transaction was previewed as if it were new

**Found by.** An independent tester (a model), who read the code behind the promises and then tried it on real processes.

**How it showed.** `Simulate` ran a saved payment again on the newer state. It showed a second transfer, or a failure for want of funds, which invites paying afresh.

**Cause.** A block skips repeats before it runs a transaction. A preview has only the state, and not the recent ids.

**Fix.** The node looks the id up first, and fails the call with the block's height. Answering `would_be_refused` was the other choice, but users take a refusal to mean that it is safe to sign again.

**Test.** `TestASavedTransactionIsNotPreviewedAsANewOne`.

**Cost.** One look-up for each preview.
