# A module could make `GetBlock` answer with hundreds of MiB

Found by an independent tester (a model).

## How it showed

A module showed each operation as 4 MiB of JSON. A block of a few KB was served as up to 344 MiB, though no answer may have over 96.

## The cause

Only a deadline bounded the marshalers of one answer.

## The fix

An answer also has 16 MiB for arguments. Once those are used up, the node leaves out the remaining arguments, as it does after the deadline. A smaller page shows them. Native programs take the same path.

A limit of a few times the operation's own size was not taken, since an honest marshaler may write long names for a few bytes.

## Tests

`TestAnAnswerLeavesOutArgumentsThatDoNotFit`.

## The cost

None for an ordinary page.
