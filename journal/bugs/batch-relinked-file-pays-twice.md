# A partly paid file that was corrected behind a symbolic link paid twice

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A paid row's amount was corrected from 100 to 120, by `sed -i` on a link or by pointing `current/` at a new folder. The same command then paid 120 more. Release 0.2.0 refused it.
And once a batch's folder in `batches/` was moved and a link left, a later file paid its rows again. That was so in 0.2.0 too.

**Cause.** [An earlier fix](batch-linked-folder-pays-twice.md) moved the marker of an unfinished file from the path as spelled to the resolved one, though either may be what stays the same.
`CheckOverlap` took only plain folders for batches.

**Fix.** Both markers are written. A batch that ends removes every marker with its name, or finishing it by one path would leave the other refused. `CheckOverlap` follows links,
and refuses if one leads nowhere, since its disk may only be unmounted.

**Tests.** `TestNoEditOrPathMakesABatchPayARowTwice`, `TestABatchThatIsFinishedByOnePathFreesItsOthers` and `TestALinkInPlaceOfABatchsFolderHidesNoPayment`.

**Cost.** A dead link in `batches/` stops new payments until it is restored or removed.
