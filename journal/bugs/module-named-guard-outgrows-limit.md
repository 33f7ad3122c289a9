# A module's operation named `harbor-keys` grew the state without bound

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** Under a limit of 16 MiB, 160 such vital operations took the state to 144 MiB, unpriced. It was a regression, and was never released.

**Cause.** What freezes and replacements of keys add beyond the limit uses up nobody else's room. They were known by name, and an application may take a name for an operation of its own.

**Fix.** Only Harbor's own two operations count. Refusing the prefix `harbor-` was not enough, since modules that have it may already run.

**Test.** `TestAnOperationThatOnlyHasAGuardsNameWidensNoReserve` failed without the fix, and the tester's script passes.

**Cost.** None.
