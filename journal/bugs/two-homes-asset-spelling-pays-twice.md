# Two homes paid every row twice if they spelled the currency differently

**Found by.** An independent tester (a model).

**How it showed.** Two homes paid one file at once. One said `--ledger quill`, and the other `--ledger 1 --asset quill`. Each row of 1,000 paid 2,000.

**Cause.** The command chose between `pay` and `harbor-pay` by comparing the two flags as text. So the homes agreed on each row's salt and expiry, but not on its operation.

**Fix.** A batch goes by the asset's id. It pays the ledger's own currency with `pay`, and with `harbor-pay` only if the ledger has no `pay` of the usual form. A batch's name and journal are as before, and its open transactions are sent unchanged.

**Not chosen.** Refusing such an `--asset` on a builder's ledger would stop scripts that name everything by id.

**Test.** `TestABatchSignsOneOperationHoweverItsCurrencyIsSpelled`. The tester's script passes with both spellings.

**Cost.** A batch can no longer go round a builder's own `pay` by naming the currency's id. A single payment still can.
