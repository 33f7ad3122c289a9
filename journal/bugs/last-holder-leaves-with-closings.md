# A validator left with the only copies of earlier leavers' closings

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** north and west closed a ledger while the nodes of south and east were down. Then west's node was down. south and east closed it and left, since north held their closings. north left too, and was safe to stop at once. west's export never became `final`.

**Cause.** A node forgot its [holders](leaver-safe-with-unheard-closing.md) only when it signed its own closing. So west counted, though it had shown only two of the four.

**Fix.** A node forgets its holders whenever it gains the closing of a seat. That replaces the case of its own.

**Test.** `TestAHolderMustShowAClosingThatCameLaterToo` failed before. The tester's script passes.

**Cost.** After a late closing each pair of validators exchanges all closings again, at one peer a second. A leaver that was safe is not until a stayer has answered.

**Limit.** A holder that later fails over or loses its data still counts, by its name.
