# The audit passed a wrong charge for downtime on the provider

Known from reading, and shown by a model with doctored blocks.

**How it showed.** The audit passed a provider that charged an outage on its own blocks only at the window's end. It also passed one that charged it from a miss which belonged to the window before.

**Cause.** The provider makes no report of its own windows. The audit and the simulator looked back from the end, and took any miss that could have opened one. The audit also demanded none of them.

**Fix.** `stakemodel.Openings` replays a validator's blocks from the first, and so knows which window was open. Under rules 4 the audit demands the charge at that window's onset, and the simulator gives its model that height.

**What is left.** Witnesses decide in which block a window that has its length ends, and the replay leaves them out. So a window that follows such a one, with no duty done between, can have several openings, and any is accepted.

**Test.** `TestTheProvidersOwnOutageIsChargedAtExactlyItsOnset`. Both of its doctorings passed the audit before. No wrong charge was planted in the simulator.

**Cost.** One pass over the audit's records for each such penalty.

**Still open.** `TestAWindowThatFollowsAnotherHasOneOpening` is expected to fail. It shows the several openings of the replay, and doctors no block. The replay would need each block's witnesses. That was not tried.
