# A damaged `group` file hid a batch's payments from the next batch

**Found by.** An independent tester (a model), by reading the fixes of batches and the client. A test then showed it.

**How it showed.** With the file cut short, or one digit changed, a batch that repeated a row of the earlier one was not refused, and would have paid it again.

**Cause.** `CheckOverlap` passes over a batch whose label names another group, and took any text for a label.

**Fix.** The label has a checksum. Without a good one, the batch's journal decides, as for a batch of 0.2.0.

**Test.** `TestADamagedLabelHidesNoPayment`.

**Cost.** None. No release has written the file.
