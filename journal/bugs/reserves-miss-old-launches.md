# The exit's reserves missed ledgers that launched before rules 4

Found by an independent tester (a model), in the area of the operator's tools, by reading. It was then shown on the ledgers' real code, in one process.

**How it shows.** A network has given out over 32 ids past the sender's, and then moves to rules 4. In a flood, transfers to the newest ledgers have no [reserve](known-19-transfer-flood-fails-others.md), and fail once the exit is half full. The next launch ends that.

**Cause.** Earlier rules did not note launches, and cannot be made to, since their blocks must replay.

**Fix, for the provider.** The block that moves notes the consumers that it secures. A case of `TestACrowdThatFloodsOneDestinationAfterAnotherLeavesRoomForTheRest` failed without that.

**Fix, for a consumer** (`provider/reminder.go`). Its state has no list of ledgers. One notice as the provider moves would not do, since a consumer that moves later drops it, and no header tells when it has.
So while the secured consumers' ids span over 32, the provider repeats the highest one's notice of launch every 64 blocks, unless that block has other notices. That also serves a ledger whose own launch waited while higher ids launched.
`TestAConsumerKeepsAReserveForALedgerThatLaunchedBeforeVersion4` failed without it. Its consumer now moves 66 blocks after the provider, and the flood comes 66 after that.

**The new timer** replaces none. The other way was a new report from consumers, which every upgrade would put in every outbox. This one does nothing on a network whose ids lie closer.

**Cost, and limits.** On such a network, one small update every 64 blocks. Until the first of them after its move, a consumer has no reserve for that ledger, as under rules 3.
