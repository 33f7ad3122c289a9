# A search for a genesis that took over 5 s never ended

Found by an independent tester (a model), in the area of the clients. It was a regression of [the first fix for a hidden reason](query-hides-why-nodes-cannot-answer.md).

**How it showed.** Over 340 kbit/s, `harbor query` on a pruned, retired ledger failed every time. It had answered in 8 s.

**Cause.** That fix gave the search through headers half of the call's patience, and each new try began again.

**Fix.** The bound is gone. The node's reason is kept beside the call instead.

**Test.** `TestAGenesisIsProvenByANodeThatHasOnlyTheHeaderOfTheFirstBlock` now delays the search past half of the patience, and failed with the bound.
