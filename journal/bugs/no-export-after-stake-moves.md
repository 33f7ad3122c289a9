# One large delegation after a retirement made the takeover impossible

**Found by.** An independent tester (a model), in the area `funds`.

**How it showed.** A fifth validator got most of the stake after a ledger was retired. An unbonding period later `consumer export` failed, though the four who had run the ledger were all still in the set.

**Cause.** That of [known-06](known-06-retired-receipts-stop-verifying.md): the last block's signers held under a third of the present power and were no longer liable for it. A validator could not export from its own node either.

**Fix.** The provider's tip vouches for the last header. In a validator's home, `export` and `approve` also use [its own copy](../the-end-of-a-ledger.md), which needs no proof.

**Tests.** `TestARetiredLedgerVerifiesAfterAllItsSignersHaveBeenPaid` exports by the tip, and `TestASuccessorLacksNothingThatAnApproversOwnNodeHeld` from the copy.

**Cost.** None beyond that of the tip and the copy.
