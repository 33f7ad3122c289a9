# One lying node of the provider made `harbor relay` drop evidence

Known from reading, as the cost of [an earlier fix](spare-relay-stuck-on-old-evidence.md). A model showed it with made-up nodes, and did not run it on real programs.

**Cause.** The relay offered evidence to one node, and believed it. That node could call the evidence redundant, show a false horizon, or take it and do nothing.

**Fix.** A relay that knows several of the provider's nodes offers each piece to all of them at once. It drops a piece when over a third have no use for it, and none has taken it as new.
Verifying the header, the first idea, would have stopped only the false horizon.

**Test.** `TestOneLyingNodeKeepsNoEvidenceFromTheProvider` tries all three lies.

**Cost.** A piece takes two calls for each node. A frozen node holds the offer up for 2 s, a new limit inside the trip's 10 s. While two thirds of the nodes are down, settled evidence is offered again on each trip.
