# `12,50 quill2` and `12,50 my-coin` paid 12

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** Under `account,amount,note`, such a row paid the part before the comma. So did `12,50 USDC.e`, `1,500/=` and the full-width `１,５００円`.

**Cause.** [A currency's word](batch-currency-word-pays-other-number.md) had only letters, though a ledger's name may hold digits and hyphens. The checks also saw the text before its width was folded.

**Fix.** After a space, the word may hold digits, hyphens and dots. The checks fold the width first.

**Test.** `TestANoteThatMayBeTheRestOfItsAmountIsRefused` has the new cases, and failed before.

**Cost.** A note such as `2026 Q1` needs quotation marks.

**Without a space.** `1,500quill2` still paid 1 after that fix, since it reads like an id such as `7c9e6679`. Now three or more letters and one digit count as a currency too; the same test has the cases, and failed before.
An id of that shape, such as `123abc4`, needs quotation marks. `1,500my-coin` and `1,500quill22` still pay 1: a rule for them would refuse notes such as `3rd-party` and `15Jan27`.

The tester also noted that `750,101A` is refused under any title. That stays, and the changelog says so: a row may leave out its last cell, so no title tells it from `1,500원`.
