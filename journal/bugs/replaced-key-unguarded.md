# A running signer stopped guarding its key once another had been copied over it

**Found by.** An independent tester (a model), on real processes. It came with [an earlier fix](signer-undoes-operators-key.md), and was in no release.

**How it showed.** A wrong key was copied over `signing/1.key`, and `1.key.replaced-*` was then tidied away. The key in use was nowhere on the disk, nothing was logged, and a restart lost it.

**Cause.** After writing its key beside the other, the signer watched only that `1.key` did not change again.

**Fix.** It watches both files, and writes the one beside again if that is missing or damaged. A spent key still stays destroyed. The warning now says that the next start will use the other key.
Watching only the file beside was weighed, but the signer would then leave a deleted `1.key` missing.

**Cost.** One more small file is read each second, after such a swap.

**Test.** `TestSparesGuardTheCopyBesideAnotherKeyUntilItIsSpent` failed without the fix. The tester's script passed with it.
