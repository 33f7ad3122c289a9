# Two collections of one name can share their keys unnoticed

This bug is open.

**Found by.** An independent tester (a model), by reading the journal.

**How it shows.** An application uses a collection from a package beneath another application, and declares one of the same name. It starts, and each overwrites the other's entries.

**Cause.** An application does not list its collections, so [the check at start](shared-queue-name.md) guesses their owner from the layout of packages.

**Why it is open.** No fix was built. Only a running handler shows which collections it uses, so `apptest` is the place to try one.

**Test.** `TestACollectionFromBeneathAnotherApplicationCountsToo` is expected to fail.
