# A node without room for a second vote journal died at every start

Found by an independent tester (a model), in the area of the core.

**How it showed.** A loaded stall had left `votes` at 17 MB, and 12 MB were free. Two of four validators died at their first vote, 46 times in 45 s, and each death left a `votes.new` that filled the disk. Release 0.2.0 went on with the same disks.

**Cause.** The fix for a journal that a long stall fills writes it anew, at the first vote after a start. That only saves room, but its failure was as fatal as that of a vote.

**Fix.** A copy that fails is deleted. If it failed for lack of room, the signer votes on in the old file, and tries again once that has doubled. Any other failure of the disk still stops the node.

At first a disk with no room even for an empty file was still fatal, as a later tester (a model) read in the code. `TestASignerGoesOnWithoutRoomForAnotherFile` failed until that was treated alike.

**Not done.** The report also suggested deleting a copy at every start. One is now left only by a crash during the copying, and the next copy deletes it.

**Test.** `TestASignerGoesOnWithoutRoomToWriteItsJournalAnew` failed before the fix. The tester's script went from 46 deaths to none.
