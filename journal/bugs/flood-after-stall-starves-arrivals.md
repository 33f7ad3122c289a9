# After a short stall, a flood of outgoing transfers kept every arrival and freeze out of a ledger

**Found by.** An independent tester (a model), in the fix for another bug. No release had it.

**How it showed.** Twelve accounts sent 6,400 transfers a second out of a consumer, and two of its four nodes paused for 5 s. A deposit and a freeze then took 52 s, until after the flood had ended, and the frozen account went on spending. Without the pause they took 3 s.

**Cause.** After a stall a ledger [withholds its transfers](../withholding-after-a-stall.md) until all that the provider has taken is settled. Each one settled counted among the block's 4,096 arrivals, even if it was only confirmed. The flood refilled those places in every block, so the withholding never ended and nothing else found room.

**Fix.** Only a transfer whose number was used counts as an arrival. One block thus confirms all that the provider has taken, and ends the withholding. We also weighed ending it as soon as no counted number is a used one. That would leave a ledger whose every block is late as it was.

**Test.** `TestAFloodThatOutlastsAStallKeepsNoArrivalOut`. On real processes both then arrived within 3 s, in one run.

**Cost.** The block after a stall may confirm a whole exit at once, where others confirm at most 3,072 transfers. It could already move that many.
