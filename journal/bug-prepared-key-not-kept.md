# The supervisor forgot a prepared signing key

Found by an independent tester (a model), who was breaking the fixes for retirement, votes and keys.

**How it showed.** `signing/` was lost between `rotate-key --prepare` and `rotate-key --record`. Only the old key came back. The node then signed with the new
one from memory, and the next restart ended its last copy. With one validator of three, the provider stopped for good.

**Cause.** `forgetSpentKeys` took every held key but the published one for spent, also a newer one that awaited publication.

**Fix.** It lets go only of keys older than the published one.

**Test.** `TestAPreparedKeyIsWrittenBackBeforeItIsPublished`, which failed without the fix.

**Cost.** Deleting a prepared key does not call it off while the validator runs, since it comes back.

**Left open (read, not run).** A node that reports a wrong key still has none of its keys guarded, so that the operator can put the right one in their place.
A key prepared in that state is guarded only from the node's first start after the publication.
