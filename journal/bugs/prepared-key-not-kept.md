# The supervisor forgot a prepared signing key

Found by an independent tester (a model), who was breaking the fixes for retirement, votes and keys.

**How it showed.** `signing/` was lost between `rotate-key --prepare` and `rotate-key --record`. Only the old key came back. The node then signed with the new
one from memory, and the next restart ended its last copy. With one validator of three, the provider stopped for good.

**Cause.** `forgetSpentKeys` took every held key but the published one for spent, also a newer one that awaited publication.

**Fix.** It lets go only of keys older than the published one.

**Test.** `TestAPreparedKeyIsWrittenBackBeforeItIsPublished`, which failed without the fix.

**Cost.** Deleting a prepared key does not call it off while the validator runs, since it comes back.

**Beside a wrong key.** A node that reported a wrong key had none of its keys guarded, so that the operator could put the right one in their place. But `rotate-key --prepare` is the
usual cure for a wrong key, and that key was lost in the same way. Now such a node's key is let go only if it is in the way: another has its file, two are above it, or writing it back would
push the published key out of the newest two. Keeping only the newest was the first idea, and loses a key that was prepared before another.
`TestAKeyPreparedBesideAWrongOneIsWrittenBack` failed without this, and `TestANodeWithTheWrongKeyKeepsThoseThatAreNotInTheWay` has the cases. A wrong key that is only deleted now comes back, so replace it.
