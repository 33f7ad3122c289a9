# After a set-up of over 4 s, a native handler's transactions can never be previewed

**Open.** Found by an independent tester (a model).

**How it shows.** A handler builds a table on first use, in 5 s. Its calls succeed, but every `--dry-run` says that the transaction does not finish within 4 s.

**Cause, by reading.** Previews have children of their own, which are killed before the table is built. [Only a trial](bug-lazy-table-refused-for-ever.md) may finish in the background.

**Not tried yet.** The same overtime for a preview.

**Test.** `bugs/run long-set-up-never-previews` is expected to fail.
