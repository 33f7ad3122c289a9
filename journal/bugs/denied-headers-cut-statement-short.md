# `history` printed an empty statement, and exited with 0

Found by an independent tester (a model).

**How it showed.** The profile had a node that prunes and one with an index, which was paused for 20 s. `history --since --until` printed only the opening balance. A lying node did the same by answering `out_of_range` for some headers, and could also make the opening balance false.

**Cause.** The search for a period's edge passes over headers that nodes deny, and then gives only a lower bound. That suits `events`, which reads on from there. The statement took it for the exact edge.

**Fix.** The header after the edge must be verified, and not before the time. The one before it is proven by the search. Asking only whether a silent node may have the header would have left the liar's way open. TypeScript has no statements.

**Test.** `TestDeniedHeadersMoveNoEdgeOfAStatement` in `client`.

**Cost.** One more header for each edge.
