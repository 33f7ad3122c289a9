# A batch's search could keep the payments of an abandoned block

**Found by.** An independent tester (a model), by reading. It was then shown in one process.

**How it showed.** A home's [kept search](batch-calls-void-row-paid.md) ended in a block that was then abandoned. One call for that height's header failed, and the search went on from there. It held the void payments for good, so their rows would be refused as paid.
A run that was suspended across the abandon also searched on.

**Cause.** [Any error counted](kept-search-counts-unchecked.md) as "the block stands". And only a run's first search asked at all.

**Fix.** Each search that goes on from an earlier one needs that one's last header, and fails without it. It asks after its first page, since from there on [the reader itself notices a replacement](cursor-skips-replaced-block.md#a-running-reader).
A kept search then starts again. A run that is under way ends, and says to run it again, which also checks the rows that it has noted as paid.

Starting again after any error would be simpler, but one lost call would then cost a search of the whole ledger.

**Tests.** `TestAKeptSearchIsNotExtendedUnlessItsLastBlockIsShownToStand` and `TestARunDoesNotSearchOnFromABlockThatWasReplaced` failed before the fix. No batch was run across an abandon on real processes.

**Cost.** One more header for each window of a batch. By reading, a kept search that ends on a ledger which has been taken over since is still not checked.
