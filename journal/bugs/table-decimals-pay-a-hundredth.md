# In a currency with two decimals, a table's `1500.00` paid 15.00

Found by an independent tester (a model).

**How it showed.** `pay --batch` and `--fund-file` read `1500.00` as 1,500 of the smallest units, and exited with 0. In any currency, `5,0000` paid 5.

**Cause.** The reader dropped any run of zero decimals, and did not know the currency's.

**Fix.** A decimal mark is refused if the currency has decimals: in a batch by the issuing ledger's record, and in a launch by `--decimals`. Three or more decimals are refused everywhere, since they may be a group of digits. Scaling the amount would have made `1500` and `1500.00` differ a hundredfold.

**Test.** `TestADecimalMarkIsRefusedWhereItCouldMeanAnotherAmount` in `grants`. Only the tester's script covers the batch's look-up.

**Cost.** A batch with a decimal mark makes one or two more queries.
