# A halted consumer did not resume if its validators had moved meanwhile

**Found by.** An independent tester (a model), in the area `crosschain`.

**How it showed.** All four validators changed their peer address during a halt. With every node and relay up, Quill's nodes had no peers 60 s later.

**Cause.** A consumer's node dials the addresses in its own set, and the update that changes them needs a quorum at those addresses.

**Fix.** The supervisor reads the published addresses from its provider node whenever one in the set changes, and passes them to its consumers' nodes in the order that it already sends. A node dials each member of its own set at that address as well as at the old one.

They go by name, not as seeds. So a node dials nobody outside its set, a link that exists costs no dial, and a member that has rotated its key or left the provider's set is still found. Restarting a node without peers, the other suggestion, would have needed a timer, and skips rounds.

**Test.** `TestAMemberIsAlsoDialledWhereTheProviderNowHasIt` fails without the node's part. `TestAHaltedConsumerResumesThoughAllItsValidatorsHaveMoved` fails without the supervisor's.
At first it passed either way, because it waited for the state `running`. Without the fix, the status said `running` at height 25, and 8 s later the height was still 25: a node says `halted` only once it has
caught up, and `stalled` only some seconds after its start, and the move had just restarted it. The test now waits for a block that has the moves, and makes a payment. The tester's script now sees Quill resume.

**Cost.** One more list of validators at each look of a supervisor, and about 6 KB in each order among 150. The move of a validator that has left the set is noticed only at the slow look, within ten minutes. A node without a supervisor is not told. `validator update` can still wait two minutes for a halted consumer's node and then fail with the move done, while too few peers are in reach.
