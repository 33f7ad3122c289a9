# An account frozen before a successor launches can empty itself there

**Found by.** An independent tester (a model), whose report this is.

**Kind:** borderline. currencies.md says "until a freeze arrives, the account can still spend", so the letter of the manual allows it. But here no head start helps the issuer.

**Trigger:** bob holds usd on quill; quill retires; usd's issuer freezes bob, and `asset show` says that quill is told. Later a successor launches, while bob's payment is being offered to its node.
**Got:** bob pays all 700 away, 2 of 2. `--control` (5 s later) fails with `account_frozen`.

**Cause:** decrees wait in the provider's queue, and `transfer.Receive` runs in `End`, after a block's transactions.
**Fix:** a successor takes no transaction until it has taken what was queued for its line at the launch.

**Open.** `bugs/run frozen-spends-on-successor` shows it, and is expected to fail. No fix has been tried.
