# A preview said that an `already_done` transaction would succeed

**Found by.** An independent tester (a model).

**How it showed.** The same payment had succeeded with another highest fee. Its preview gave success, and its receipt `already_done`. The manual's advice for `failed` was to sign afresh, which would pay twice.

**Cause.** A block makes that check in its index of recent ids, before the part that a preview shares.

**Fix.** A preview looks for the id in the state, since it may run in a process that has no such index. `tx show` and the manual say not to send such a payment again.

**Test.** `TestAPreviewKnowsThatANamesakeHasSucceeded`.

**Cost.** The preview of a transaction that expires at a whole minute reads up to two minutes of saved ids. That was not measured under load. Other previews, and the trials that a node makes of new transactions, read none.
