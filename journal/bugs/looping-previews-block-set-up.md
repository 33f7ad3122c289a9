# Two previews that looped kept a long set-up's previews failing for a minute

**Found by.** An independent tester (a model), who attacked [the overtime for previews](long-set-up-never-previews.md).

**How it showed.** A handler's set-up takes 5 s. Somebody ran `--dry-run` twice on a transaction that loops. Then eight honest previews in a row failed, for about a minute.

**Cause.** The second of two places in overtime yields only to another sender. Previews named none, so all seemed to be one sender's.

**Fix.** A preview in overtime names its transaction's sender, as a trial does. On real processes, the first honest preview now fails while it sets itself up, and the second succeeds.
We did not let every late preview yield, because a caller's next try would then undo its own set-up.

**Limits.** A preview needs no signature, so its caller can name any sender. While a loop has the first place, previews of different senders can undo each other's set-up of over 7 s. That ends with the loop's minute.
An independent tester (a model) showed that this is new with the fix. With a set-up of 10 s, one loop and two honest senders, 13 previews failed over 69 s, against 2 before. With two loops and one sender it is the other way round, so the fix was kept.

**Test.** `TestOneSendersLoopingPreviewsLeaveRoomForAnothersSetUp` fails if previews name no sender.
