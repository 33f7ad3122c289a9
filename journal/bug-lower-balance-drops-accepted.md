# An accepted payment is never saved, with no fault at all

**Found by.** An independent tester (a model), whose report this is.

**Kind:** accepted request dropped. **Promises:** The manual ("keeps forwarding until it is saved"), the manual (no restart, cut, flood or stall here).

**Trigger (plain use):** a ledger with a fee of 1; an account with 1,000 pays 500 through one node, and 400 and 300 through another, around a block's edge. All three are in `accepted`.

**Expected:** the third is saved as `failed` (`insufficient_funds`), as it is when all land in one block. **Got:** it is dropped, and `expired` at the end of its life, although the sender holds 98 and can pay the fee.
No funds are lost. By reading, it is also dropped if a deposit in the next block would have made it succeed, and so is all that follows it by `after`.

**Cause:** `Pool.keeps` (internal/engine/mempool/pool.go) applies the admission test `pledges.cover` again after every block. It demands the sum of amounts, though only the fees decide whether a block may hold them.
**Fix:** keep (or park) an accepted entry while `Gate.Renew` says that its fee can be paid.

**Runs:** 3 of 3 (1 of 882, 8 of 2,680, 6 of 2,670 payments). `--control` (enough funds): 0 of 2,700. Raw `Submit`; the clients' resending was not tried.
A caller that still waits is told by the `dropped` field (read, not run), so the drop is by design; the manual have no such exception.

**Open.** `bugs/run lower-balance-drops-accepted` shows it, and is expected to fail. No fix has been tried.
