# The exit's reserves missed ledgers that launched before rules 4

Found by an independent tester (a model), in the area of the operator's tools, by reading. It was then shown on the ledgers' real code, in one process.

**How it shows.** A network has given out over 32 ids past the sender's, and then moves to rules 4. In a flood, transfers to the newest ledgers have no [reserve](bug-known-19-transfer-flood-fails-others.md), and fail once the exit is half full. The next launch ends that.

**Cause.** Earlier rules did not note launches, and cannot be made to, since their blocks must replay.

**Fix, for the provider.** The block that moves notes the consumers that it secures. A case of `TestACrowdThatFloodsOneDestinationAfterAnotherLeavesRoomForTheRest` failed without that.

**Still open, for a consumer,** whose state has no list of ledgers. The provider could repeat the notice as it moves, but a consumer that moves later would drop it. Repeating it until all have moved needs a new report from consumers.
`TestAConsumerKeepsAReserveForALedgerThatLaunchedBeforeVersion4` is expected to fail.
