# TypeScript's first verified query failed at once while nodes were busy with downloads

Found by an independent tester (a model).

**How it showed.** Of forty readers at one node, eight threw `UnreachableError` within 3 s, with a patience of two minutes. A node serves 32 downloads at once.

**Cause.** The download asked each node once.

**Fix.** It goes round the nodes, with rests, until the patience has passed.

**Test.** "a node that is busy with other downloads…" in `web/client/test/module.test.ts`.

**Cost.** A module that no node has takes the whole patience to fail.
