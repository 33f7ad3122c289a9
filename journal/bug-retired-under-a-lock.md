# A ledger that retires under a lock needs a vote to end

Found when [a test failed once](the-provider-records-the-end.md#a-lock-at-the-retirement). It is still open.

**How it shows.** A ledger stalls after a third of its power has locked on a block, and is then retired. Every validator comes back, but too few close it. Its last transactions stay `unknown` until the validators run `harbor consumer end`.

**Cause.** Rule S5 lets no signer close below its lock, since that block may be final. Nobody votes on a retired ledger, so the lock never goes.

| Option, by reasoning only | What it takes |
| --- | --- |
| Close in spite of the lock | Unsafe. The validator's own commit may be in a certificate that a client holds |
| Send the signed commits again | It helps only if a quorum committed in one round |
| Let a retired ledger finish a locked block | Validators without a lock have closed by then, and S5 forbids them to vote. If they hold a third, the block cannot become final either. So closings would have to wait for a roll call |
| A closing that names its lock, which the provider weighs | A new form of closing. More than a third that never committed then proves that the block is not final, if none of them lies |

**Test.** `TestALedgerThatRetiresUnderALockIsClosedOnceVotesGetThrough` is expected to fail.
