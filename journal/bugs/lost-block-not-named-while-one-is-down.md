# No status named a lost block while a validator was down

Found by an independent tester (a model).

**How it showed.** Three of four validators ran without a block that all had lost. Their status said `catching up`, and advised checking the network.

**Cause.** The engine looked for that problem only if nobody was absent.

**Fix.** It names the block whenever those who are present are a quorum, and names the absent as places to look first.

**Test.** `TestALostBlockIsNamedWhileAValidatorIsDown`.

**Cost.** None.
