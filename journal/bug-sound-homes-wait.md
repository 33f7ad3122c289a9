# Sound homes waited for an operator after a `chown`, a search or a backup

Found by an independent tester (a model). **The wait stays, as a limit by design.**

**How it showed.** One of four validators was down, and two others restarted together. If their homes had met `chown -R`, `grep -r` or `tar`, the ledger waited. Release 0.4.0 went on. The manual said that it would, and the status blamed a reboot or a copy.

**Cause.** The signer took a record's times of reading and of change for signs of a copy.

**What changed.** Those signs are gone, so such programs make no difference. But the two now wait without them too, since [nothing tells them from the originals of moved homes](every-start-is-doubted.md#why-no-rule-does-both), which [forked a ledger](bug-unread-original-forks.md).
The tester's script therefore still shows the wait, and so does its control. The manual and the status now give the true rule. `validator moved` on one of the two ends the wait, and restarting them in turn avoids it.

**Test.** `TestANewProcessDoubtsItsRecordWhateverTheDiskShows` gets one verdict with and without a read or a change of mode.
