# A double-sign after a retired ledger's last hand-over went unpunished

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A consumer ended a long halt with one hand-over, and retired. A validator then signed two prepares at the next height. The evidence was refused as too old, 7 s into a period of 45 s.

**Cause.** The hand-over fixes the offence's set, and checking it needed its own signers, who had been paid. [Relays exchange such an anchor](evidence-after-halt-too-old.md) for the next header, which here never exists.

**Fix.** Under version 6 of the rules the provider believes an anchor whose hash is the ledger's tip, since it read that header while its signers were liable. A relay that finds no next header offers the evidence as it is.

**Test.** `TestEvidenceAfterAHandOverThatNoBlockFollowsOutlivesItsAnchor`, which also shows that no other old header is believed.

**Cost.** One more read for each piece of evidence.
