# A data race in the mesh's test harness

**Found by.** The race detector, in a run of the full checks. The fault was the tests' own, and no node has it.

**Cause.** `newNode` in `internal/p2p/peer` stored its mesh once `start` had returned, but a mesh accepts links before that. Two tests start a node at an address that a peer is already dialling.
That peer could link first, and the harness's `Linked` then read the field while `newNode` wrote it.

**Fix.** `newNode` holds the harness's lock until the mesh is stored. Every call of the handler takes that lock first.

**As strict as before.** A model that had not written the change read it. No assertion, wait or input has changed, and `start` itself neither logs nor calls the handler, so the lock cannot block it.

**Tests.** `TestPeerThatWasDownIsReachedQuietlyWhenItReturns` and `TestATargetOnAnotherNetworkIsAMismatchUntilItIsPutRight`, under the race detector. They meet the race only by chance.
