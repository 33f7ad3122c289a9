# Anyone could fill a node's disk by asking for exports

Suspected from reading by an independent tester (a model), in the area of storage. It was shown in a test of the API, and not with a real full disk.

**How it showed.** `Export` writes the state to the data folder while it sends it, and two can run at once. It did not look at the free room. On a disk with less than about three times the state free, the node's next snapshot or block would fail, which stops it.

**Fix.** An export is refused with `resource_exhausted` unless three times the state's size is free: for itself, for the next snapshot, and for blocks. Exports are written one at a time, so the second sees what the first took. The client then asks another node.

A fixed reserve, as the waiting room has, was not chosen. It would keep a small retired ledger from being exported on a small disk, and would be too little for a large one.

**Cost.** A host that is that short of room cannot keep its own copy of a retired ledger's last state until room is freed.

**Test.** `TestAnExportLeavesTheNodeRoomForItsNextSnapshot`.
