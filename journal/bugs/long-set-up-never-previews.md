# After a set-up of over 4 s, a native handler's transactions could never be previewed

Found by an independent tester (a model).

**How it showed.** A handler builds a table on first use, in 5 s. Its calls succeeded, but every `--dry-run` said that the transaction does not finish within 4 s.

**Cause.** Previews have children of their own, which were killed before the table was built. [Only a trial](lazy-table-refused-for-ever.md) could finish in the background.

**Fix.** A preview still fails after 4 s, but its child gets the same overtime as a trial's, and then serves later previews. Previews have places of their own, since anyone may ask for one.

**Test.** `TestASetUpThatOutlastsAPreviewServesLaterOnes` never ends if the child is killed. On real processes, the first of the tester's five previews fails and the other four succeed. Before, all five failed.

**Cost.** Previews that loop can keep two cores busy for a minute after their callers have gone.

**Limits.** A node keeps up to four children for queries and previews, and each fails one preview while it sets itself up.
