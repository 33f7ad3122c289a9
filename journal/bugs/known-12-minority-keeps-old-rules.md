# A minority could keep a ledger on the rules that let it lead

It was known from earlier reading, and is shown in the engine's harness. It was not played on real processes, which have no usurper.

**Cause.** Before version 3 of the rules, a minority can [lead every block](../fair-turns.md). Only a leader of round 0 offers the move to newer rules, so that minority never had to.

**Fix.** On a ledger before version 3, a validator that sees a quorum with version 3 or later refuses a block of round 0 that makes no move, and skips at once. Later rounds are as before, so the ledger goes on.
Once an honest validator leads one of those, it records the true attendance, and round 0 comes round to honest leaders again.

The block is still valid, and is prepared under a lock. So old blocks replay, and this only takes votes away. From version 3 on nothing changes, since turns are fair there.

**Test.** `TestALeaderCannotKeepALedgerOnRulesWithoutFairTurns` fails without the fix. Its leader only withholds the move; it does not also bend the attendance.

**Cost.** An honest leader that has heard from fewer validators than its voters have loses that one round.

**What is left.** Until a quorum has upgraded, the old rules hold, with their fault.
