# A refused batch was told to leave out a row that might be unpaid

**Found by.** An independent tester (a model), by reading the fixes of batches and the client. A test then showed it.

**How it showed.** An earlier batch had signed a row and never learned its outcome. A new file with that row was refused with "leave out the rows that were sent before", and then nobody paid the row.

**Cause.** The advice did not tell a paid row from an open one. The refusal itself is right, since the open transaction may be saved.

**Fix.** If any repeated row is not known to be paid, the message first says to run the earlier batch's file again, which settles and pays it.

**Test.** `TestNobodyIsToldToLeaveOutARowThatMayBeUnpaid`.

**Cost.** None. An open row still counts until its own batch is run again.
