# The explorer said that a node which was catching up lacked every update

An independent tester (a model) found it by reading the explorer.

**Cause.** A consumer's node that cannot read its state gives 0 for its updates, and the page subtracted that from the provider's count.

**Fix.** For a node that is not caught up and says 0, the page shows only how many blocks it is behind.

**Test.** "a node that is catching up, and gives no count of updates", in `web/explorer/test/answers.test.ts`, failed without the fix. It changes a real node's status. **Cost.** None.
