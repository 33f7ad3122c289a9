# A builder's program refused sound lists, some only for certain values

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** Nobody could vote for option 0 on a ballot that also held an address. Of seats kept as bits, 1 and 2 could not be booked, and 3 could. Six such lists were each refused as too short. Nothing wrong was signed.

**Cause.** Two fixes for [a padded array](builder-pads-array-under-a-rule.md) guessed which array a list had gone into: one from the type in an error, the other from the value that the code made.
A zero address looks like the list `[0]` and its padding.

**Fix.** Both guesses are gone. No part of either refused only what is surely wrong. The program again refuses a short list only if the code takes a longer one and ignores its end.

**Test.** `TestASoundListIsTakenThoughItResemblesAPaddedArray`. Six of its eight types failed before.

**Cost.** The padded array is an open bug again, also for code that returns package json's errors.
