# A leader that was cut off voted in a clean halt, so new disks then stopped the ledger

Found by an independent tester (a model), who was testing halts and relays.

**How it showed.** In 9 of 14 runs, the relays worked for 4 s while a halted consumer's nodes were cut apart. All four validators then got new disks in turn, and none got over its loss.

**Cause.** A leader with no peer took the packet, and voted for a block that nobody could see. That turned a clean halt into [one with votes](new-disks-in-a-halt-with-votes.md).

**Fix and test.** Those of [the relay that stayed with such a node](relay-sticks-to-cut-off-node.md). The tester's script passed in its one rerun, which by itself proves little.
