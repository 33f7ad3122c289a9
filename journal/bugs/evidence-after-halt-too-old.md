# Evidence of the first block after a halt became too old early

**Found by.** An independent tester (a model), in the area `crosschain`.

**How it showed.** A validator double-signed at the height after a hand-over, at P = 65. Nine seconds into an `unbonding_period` of 30 s, `evidence submit` got "provider height 5 is below the horizon, 23".

**Cause.** Nodes anchor a double-sign at the open height in the header before it. Checking that header needs its own signers, and a hand-over's signers are from before the halt. So the evidence aged by the anchor's P, not the offence's. The relay for a retired ledger dropped such a piece unsent.

**Fix.** Whoever brings evidence exchanges the anchor for the header of the votes' own height, which has the offence's P. Relays do so once the horizon has passed the anchor (`inTime`), and `evidence submit` after a refusal. A retired ledger's last packet waits until such a piece is applied, because the provider would pass over it there and count it as read.

The provider's rules are unchanged, so the audit, the witness and the model are too. Taking the old anchor was no option: its signers may have been paid, and could name any set. `consumer.recordEvidence` also refuses an anchor that has matured, and was left: the relay's direct offer covers that piece.

**Tests.** `TestDetectedEvidenceOfTheFirstBlockAfterAHaltOutlivesItsAnchor`, `TestARetiredLedgersRecordOfTheFirstBlockAfterAHaltOutlivesItsAnchor` and, with the real command, `TestEvidenceIsSubmittedThoughTheHorizonHasPassedItsAnchor`.

**Cost.** One read of the provider's header for each offer of evidence. The exchange needs a running node of the ledger, and a block at the votes' height. If the hand-over was a retired ledger's very last block, evidence of the next height still ages by its anchor.
