# A spare relay's new link waited for the provider's next block

Found by the race detector's run of the tests, in which `TestTheBanAndTheSlashFollowARelaysStartWithinThePromisedBlocks` failed once.

**Cause.** `harbor relay` acts at every provider block, the one that it finds at its start included. That first look raced with the making of its links. If it won, nothing was carried until the next block, so a ban came one block later.

**Fix.** A new link of such a relay makes its trips at once.

**Test.** The same test now lets the first look win every time, and fails without the fix.

**Cost.** At most one more trip each way when a link starts.
