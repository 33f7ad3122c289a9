# Downtime that a consumer recorded went unpunished if it was retired first

**Found by.** An independent tester (a model), in the area `known`. It was known from earlier reading.

**How it showed.** Relays were down from the report until the retirement. When they returned the validator got no penalty, though the ledger's nodes ran and the horizon was at 0.

**Cause.** A double-sign proves itself, so relays brought those from a retired ledger one by one. A downtime report is proven only by its packet, and the provider took none from a retired ledger.

**Fix.** From version 4 of the rules it takes them while their signers are liable, for their reports and their header. It refuses one that has transfers, since a successor sends those again. Relays bring such packets until the horizon reaches the retirement.
The audit and the cross-chain model allow exactly that.

**Tests.** `TestARetiredLedgersDowntimeReportIsPunishedWhileItsSignersAreLiable`, `TestARetiredLedgersTransfersAreLeftToItsSuccessor` and `TestARetiredLedgersLastPacketIsBroughtAndNoneIsCarriedToIt`.

**Cost.** Three more local calls every 30 s for each retired ledger whose signers are liable.
