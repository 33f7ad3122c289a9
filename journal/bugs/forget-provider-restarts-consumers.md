# `--forget provider` let a restored home sign its consumers from block 1

Found by an independent tester (a model).

**How it showed.** A validator was restored from its keys alone, and its operator ran `validator moved --forget provider`. Its consumer's signer began from a blank, whole record. With 70% of the power it double-signed and was banned. With three validators of four, saved payments vanished.

**Cause.** A consumer's record is begun if the provider's has been whole since before the launch. A forgotten record looked whole since the genesis. The guard covered only consumers whose genesis the home had, and a restored home has none.

**Fix.** A forgotten record is whole only from its first new vote for a block. The first position that the signer is shown would not do, nor would a skip, since a node that is catching up gives both at old heights.

`Forget` also erased a closing, so that the key could vote again on a ledger that it had closed. The closing now stays.

**Tests.** `TestForgettingTheProviderMakesNoOlderConsumerLookNew` and `TestAForgottenLedgerStaysClosed`.

**Cost.** A consumer that launches between the command and that vote waits under R4 on that validator.
