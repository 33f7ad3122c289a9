# `12,50 quill2` and `12,50 my-coin` paid 12

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** Under `account,amount,note`, such a row paid the part before the comma. So did `12,50 USDC.e`, `1,500/=` and the full-width `１,５００円`.

**Cause.** [A currency's word](bug-batch-currency-word-pays-other-number.md) had only letters, though a ledger's name may hold digits and hyphens. The checks also saw the text before its width was folded.

**Fix.** After a space, the word may hold digits, hyphens and dots. The checks fold the width first.

**Test.** `TestANoteThatMayBeTheRestOfItsAmountIsRefused` has the new cases, and failed before.

**Cost.** A note such as `2026 Q1` needs quotation marks. `1,500quill2` still pays 1, since without a space it reads like an id such as `7c9e6679`.

The tester also noted that `750,101A` is refused under any title. That stays, and the changelog says so: a row may leave out its last cell, so no title tells it from `1,500원`.
