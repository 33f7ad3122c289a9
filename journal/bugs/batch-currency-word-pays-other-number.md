# `1,500円` paid 1, and `12,50 quill` paid 12

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** Under `account,amount,note`, a row without its note and with a comma in its amount paid the part before the comma, with exit 0. So it was for `quill`, `usdt`, `Rs`, `kroner`, `円`, `元`, `원` and `/-`.

**Cause.** [The last fix](batch-stray-comma-pays-other-number.md#a-currency-after-the-decimals) knew currencies by a list. No list is complete, since every ledger names its own.

**Fix.** The list is gone. A note that is a number and one word is refused, unless it is an ordinal such as `1st`. Under any title, thousands are also recognised with a word directly after them.

**Test.** `TestANoteThatMayBeTheRestOfItsAmountIsRefused` has the new cases, and failed before. Its case `alice,12,50 days` had to pass, and must now be refused: nothing tells it from a payment on a ledger called `days`.

**Cost.** Such a note needs quotation marks, around it or around the amount. A number with several words, such as `12,50 US dollars`, still pays 12, as it reads like any other note.
