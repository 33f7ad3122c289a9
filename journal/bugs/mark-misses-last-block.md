# A reader's mark missed a replaced last block, and stopped at a pruned one

**Found by.** An independent tester (a model), by reading [the marks of cursors](cursor-skips-replaced-block.md), and shown in tests.

**The last block.** A running reader checks each block by its child, and a ledger's last block has none. Both clients compared the provider's record of that block only with a stored cursor.
So a reader that had itself read the abandoned block kept its deposits, and went on to the successor. They now always compare it, which costs no call.
A takeover that the provider records by height alone is still unchecked for a running reader.

**The pruned block.** `events --after CURSOR --since TIME` fetches the cursor's header to check its mark. Once the provider's horizon had passed that block, nodes that prune refused it, though they held the whole period.
The reader now goes on. If it needs a pruned block after all, it ends with `ErrPruned` as it reads.

**Tests.** `TestAReaderDoesNotEndAtALastBlockThatWasReplaced`, `TestAMarkThatNoNodeCanCheckStopsOnlyAReaderThatNeedsItsBlock` and the last of TypeScript's `replaced.test.ts` failed before.
