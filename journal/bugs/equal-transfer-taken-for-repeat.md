# A transfer that equals a lost one is taken for its repeat

**Open.** Found by reasoning (by a model), and then shown in one process.

**How it shows.** Quill sends 500 to tessel, which pays it. Operators give up the provider's block that passed it on, and quill's block too, so the sender has the 500 back. It sends the same transfer again, which gets the same number.
Tessel [drops it as a repeat](routed-transfer-arrives-twice.md). So the sender has paid 500, the recipient holds 500, and the books agree. But no deposit shows the second transfer, and a recipient who was told that the first is void has none to credit.

**Cause.** Tessel gets the same bytes as if quill had kept its block. That history needs them dropped, so no rule of tessel's can serve both.

**The attempt.** We gave each transfer the time of its block, and the test passed. But that changes the bytes of every transfer: in states that must replay, in proofs for ledgers on earlier rules, and in what a builder's module is handed.
As a field that old values leave out, the codec refuses it, since a transfer is part of other values. A time beside each transfer would need a new part in the proofs of both legs, which no relay may leave out. That was not built.

**Test.** `TestALaterTransferArrivesThoughItEqualsTheOneThatWasAbandoned` is expected to fail.
