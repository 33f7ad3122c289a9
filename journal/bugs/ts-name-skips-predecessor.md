# TypeScript's events of a name left out a predecessor that had it

Found by an independent tester (a model).

**How it showed.** After two takeovers, quill to heir to heir, the events of `heir` had the deposit on the last ledger alone.

**Cause.** The reader compared the name only with that of the line's first ledger.

**Fix.** It follows the proven successors from there, and starts at the first that had the name.

**Test.** "the events of a name begin…" in `web/client/test/nodes.test.ts`.

**Cost.** Where a line has changed its name, a reader without a cursor may need the provider.
