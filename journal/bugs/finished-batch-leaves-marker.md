# A refused run of a finished batch marked its file as partly paid

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** A finished batch was run with the id of a ledger that had been taken over, and was refused. Next month's rows at that path were then refused as "partly paid".

**Cause.** Every run wrote the path's marker first, and the early return after a failed `Settle` did not remove it.

**Fix.** The marker is written only while a row is unpaid: before `Settle`, and again after it, since a takeover may have undone rows.

**Test.** `TestARefusedRunOfAFinishedBatchLeavesItsPathFree`, with the real program.

**Cost.** One more small write in a run that has rows to pay.
