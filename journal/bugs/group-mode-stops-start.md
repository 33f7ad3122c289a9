# Nothing started on a volume that gets group access at each mount

**Found by.** An independent tester (a model).

**How it showed.** After `chgrp -R` and `chmod -R g+rwX`, as Kubernetes does under `fsGroup`, a validator, a remote signer and its host all exited. The `chmod 600` that they advised would be undone at the next mount.

**Cause.** A key's file was refused if anyone but its owner had any access.

**Fix.** If only the group has access, the program takes that away, warns, and goes on. It still refuses a key that is open to everyone, or whose mode it cannot change. It leaves `signed/` alone, where a change of mode would look like a restore.

**Test.** `TestAKeyThatAMountOpenedToItsGroupIsMadePrivateAgain`. No real container was tried.

**Cost.** A key that its group could read for a while now gives a warning, and no longer a refusal.
