# No follower served a ledger that a vote had ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three of four validators had lost their records. A follower stayed at "catching up", so `history` failed.

**Cause.** Only a supervisor told a node of a retirement. A follower waited for an intact validator's word, which never came.

**Fix.** A follower reads the end from the provider as it starts, and again while the lease has run out. It answers once it has that block, and fetches no later one.

**Test.** `TestAFollowerAnswersOnceItHasAllOfALedgerThatHasEnded`.

**Cost.** A follower of a consumer starts up to 2 s later while the provider is silent.
