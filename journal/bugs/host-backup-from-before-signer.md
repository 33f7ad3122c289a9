# A backup from before the remote signer signed beside the standby

Found by an independent tester (a model), on real processes.

**How it showed.** A first host died, and was restored at another address from a backup that still held the signing key. It signed beside the standby, and the validator was slashed and banned.

**Cause.** Rule R4 covers only a former self that has stopped. A node noticed a twin only by a link to it, or by a vote that it had not cast itself. These two had no link, and voted alike until their turn to lead.

**Fix.** The other validators are linked to both. A node whose record is lost or a copy asks the first four that it meets to carry a roll call to any other holder of its newest key. An answer that is signed over its nonce proves a twin, and the node stops signing. A host that goes on shift asks too, in case the backup started first. A node never signs that nonce itself, or a peer could send that answer back. The messages are those of 0.4.0.

**A second gap.** A tester cut the standby off while the backup started. Each had then asked once, and the backup signed. A node now asks again in place of each carrier whose link has gone, and whenever a block shows a vote that its signer lacks (R9).
A host that returns finds the backup's votes in the blocks that it fetches, so it asks before it has caught up. `TestAHostThatWasCutOffWhileABackupStartedSignsNothingBesideIt` shows that.

**Other options.** Sitting out some blocks and looking for the own seat in their certificates would delay every restore, and a certificate may leave out a slow twin. A first version called at once in any set, and broke two tests that allow no roll call while links are being made. A large set now waits for its links, unless a block shows that the key has voted since the start.

**Test.** `TestABackupThatIsStartedBesideAValidatorAtWorkSignsNothing` and `TestANodeSignsNoAnswerThatCouldPassForItsTwins`.

**Cost and limits.** Four calls at each such start, and no wait: the answer takes two round trips, while R2 takes two blocks. It is a guard and no proof. A backup cannot tell a twin that is cut off from one that has died, and must sign in the second case. So the two can still both sign for a round trip as the cut heals, and the manual also says to rotate the key after moving it to a signer.
