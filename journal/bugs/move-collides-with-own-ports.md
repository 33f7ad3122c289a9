# A move to slightly higher ports kept the provider's node down

Suspected by an independent tester (a model), in the area of the operator's tools, and then shown on the real programs by the test below.

**How it showed.** With the base ports one higher, the provider's node could not listen, since a consumer's node still had that port. The restart stopped there.

**Cause.** Nodes restarted in the order of their ledgers' ids.

**Fix.** A node waits for any whose port it is to take. Where nodes need each other's ports, as when the two base ports are swapped, it still takes `validator restart --at now`.

**Test.** `TestNodesMoveToPortsThatOverlapTheirOldOnes`.

**Cost.** None.
