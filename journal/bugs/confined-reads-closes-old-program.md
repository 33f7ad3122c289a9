# A folder in the home stayed closed though `confined_reads` named it

**Found by.** An independent tester (a model).

**How it showed.** A script started a program in the home's `programs/`, which the operator had named. The ledger ran on 0.4.0, and stayed down with `Permission denied` after the upgrade.

**Cause.** The [fix that keeps the keys closed](confined-reads-opens-keys.md) took every folder of the home for a secret.

**Fix.** A folder that the setting names is no longer taken for one, unless it is Harbor's own, such as `keys/` or the data, or a link in those leads to it. Naming the home, or a folder above it, still opens nothing in it.

**Test.** `TestConfinedReadsOpenTheOperatorsOwnFolderInTheHome`.

**Cost.** The supervisor lists Harbor's own folders. One that the list lacks is still closed unless the operator names it.
