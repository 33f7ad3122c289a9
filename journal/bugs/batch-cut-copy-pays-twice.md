# A batch whose folder was restored in part paid twice

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** An archive of `batches/` was cut short, which left `group` whole, part of `journal`, and no `sent`. The next run paid most rows again. The payee was owed 20,100 and held 37,989.

**Cause.** [The label](batch-lost-journal-pays-twice.md) said only that the batch had sent something. Without `sent`, any journal with one whole record passed.

**Fix.** The label holds the size too, and the larger of the two counts. To call every missing `sent` damage would have refused a whole journal.

The search for the same mistake found one more. A run that was killed between its notes and `sent` left transactions that the next run sent, and no size covered those. A run that finds open transactions now stores the size first.

**Tests.** `TestTheLabelShowsThatAJournalWasCutShort` and `TestWhatAKilledRunNotedCountsAsSentOnceTheNextMaySendIt`.

**Cost.** One more flush for each 8,192 rows.

**What remains.** A folder with part of its journal and neither other file reads as an older copy of the folder, which only [a search of the ledger](restored-home-pays-batch-twice.md) notices.
