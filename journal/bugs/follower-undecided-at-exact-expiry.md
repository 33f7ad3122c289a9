# A follower was `Undecided` when a block fell on its predecessor's expiry

Found through a test that failed once on a busy machine, and never in 1,000 reruns. The cause comes from reading.

**How it showed.** `TestTransactionThatTheNodeDropsForItsPredecessorIsReported` got `*Undecided` in place of `ErrAfterFailed`. That is safe, but it leaves the caller to wait for an expiry that it need not wait for.

**Cause.** A node gives up a predecessor at a block whose time reaches its expiry, since every later block is newer. A client proves expiry by a block that is past it. When the two times were equal to the millisecond, the client's one look-up found nothing, and the second refusal ended the send.

**Fix.** The look-up of a predecessor that is past its expiry now waits for a final status.

**Test.** `TestAPredecessorThatExpiresJustAfterTheRefusalIsStillReported`.
