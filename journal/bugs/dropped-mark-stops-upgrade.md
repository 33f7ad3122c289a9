# A rebuilt application lost a mark, and could not replay its blocks

Found by an independent tester (a model), who was breaking the fixes for builders. No release had it.

**How it showed.** A program had `func init() { Give.FreeingFunds() }`. Rebuilt with the [fix for shared operations](pay-since-breaks-provider.md), its node exited with "this node disagrees with certified block 2".

**Cause.** That fix made every mark return a copy. Its author saw this case, and judged that a line in the changelog would do, since the manual never showed the form. But the manual never forbade it, and the failure names nothing.

**Fix.** A mark works in place within the package that declared the operation, as it always did, and copies only for another package's. The package is found as it is for collections.

**Test.** `TestAPackageMayMarkItsOwnOperationInAStatement` in `app`.

**Cost.** A walk of the stack for each mark, while the program starts.
