# The audit passed a wrong charge for downtime on the provider

Known from reading, and shown by a model with doctored blocks.

**How it showed.** The audit passed a provider that charged an outage on its own blocks only at the window's end. It also passed one that charged it from a miss which belonged to the window before.

**Cause.** The provider makes no report of its own windows. The audit and the simulator looked back from the end, and took any miss that could have opened one. The audit also demanded none of them.

**Fix.** `stakemodel.Openings` replays a validator's blocks from the first, and so knows which window was open. Under rules 4 the audit demands the charge at that window's onset, and the simulator gives its model that height.

**What that left.** Witnesses decide in which block a window that has its length ends, and the replay leaves them out. So a window that follows such a one, with no duty done between, could have several openings, and any was accepted.

**Test.** `TestTheProvidersOwnOutageIsChargedAtExactlyItsOnset`. Both of its doctorings passed the audit before. No wrong charge was planted in the simulator.

**Cost.** One pass over the audit's records for each such penalty.

**A second fix** (`audit/windows.go`). Where the model leaves several openings, the audit replays the windows with their witnesses, and keeps the opening of the one that ends at that block.
It takes a window that ended without a penalty, such as one that outlived an unjailing under rules 3.
`TestTheAuditDemandsTheOnsetOfAnOwnWindowThatFollowsAnother` plays that and drops the onset's charge, which passed before. `TestAWindowThatFollowsAnotherHasOneOpening` holds the replay to the real rule over 60 random histories.

If the replay ends no window at that block, the model's openings stand, so that a flaw in it fails no sound network. The audit thus proves that a punished window was a true one, and not that it ended at its first chance. The simulator still takes any opening.
