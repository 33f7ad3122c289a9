# A validator without a seat ran on past its trust

An independent tester (a model) found it, in the area `engine`. An unregistered validator heard nothing for twice `trust_for`, and then took blocks on its old set's word and called itself caught up.

**Cause.** Only nodes without keys were checked while they ran.

**Fix.** Every node is checked, before each event. [The seated case](known-05-old-validator-follows-fork.md) has the reasons.

**Test.** `TestAValidatorThatOutlivesItsTrustStopsBeforeItsNextEvent` fails without the check.

**Cost.** The node of a consumer that makes no blocks stops once in each `trust_for`, and its supervisor starts it with the renewed checkpoint.

**Not chosen.** Reading the renewed profile and going on, as was suggested. The engine would still judge sets by the checkpoint of its start, so a consumer's node that was merely cut off would follow a set that has been paid.
