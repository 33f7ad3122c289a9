# A batch paid a sheet's `Balance` column

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** `Address,Balance,Payout` paid bob his balance of 500,000 in place of 25. `Account,Recipient,Amount` paid the account and not the recipient.

**Cause.** The reader took the one column whose whole title it knew, and looked at no other column's title or cells.

**Fix.** `checkRivals` looks at every other column, for `--fund-file` too. Against the title `amount`, a rival needs numbers and a word of money in its title, such as
`Net amount`. Against a vaguer title, such as `balance`, either is enough. A column that names another account than its row's is a rival whatever its title. The error names both columns.

**Test.** `TestASheetWithTwoColumnsThatCouldBeMeantIsRefused`. `TestOtherColumnsThatLeaveNoDoubtAreIgnored` holds the other side. Of 127 other spellings of two
sheets, none was misread: 82 gave the same rows, and 45 were refused with a cause.

**Cost.** Some sheets that were read rightly are now refused, such as one with the sender's address in a column, or `address,balance,id`. Removing a column, or the title `amount`, mends them.

Taking only the title `amount` was suggested. It would refuse `address,value`, which has one reading, and would still pay `Amount` beside `Net amount`.
