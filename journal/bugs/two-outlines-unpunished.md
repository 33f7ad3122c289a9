# A quick leader's two outlines are not slashed

Known from reading, in [early votes](../early-votes.md#what-is-left). A model went through it again. **It breaks no promise, and stays as the manual describes it.**

**How it shows.** A quick ledger's leader shows different blocks to different validators in round 0, and keeps its stake.

**Cause.** It signs no header there, only the parts of its block and an outline. Those are no votes, and do not go through its signer's record.

**Why today's messages can be no evidence.** Nothing makes an honest leader remember them. One that restarts within its round, or whose standby takes over, may sign other parts for the same height and round. And one that builds ahead on a parent which dies signs parts that turn out stale.
So a rule that slashed two such signatures could slash an honest validator, and a hostile node could have its own validator slashed at will. The first promise forbids that.

**What a fix takes.** An outline would have to name its parent and its parts, and be flushed in the signer's record before it leaves. That is a new message, a new kind of evidence and a flush in each quick block. It was not built, and there is no proof that it cannot be.

**What the leader gains.** Each honest validator prepares one block, so at most one gets a quorum. At worst the round is lost, as with a leader that stays silent, which is not slashed either. Only conflicting votes are promised a penalty, and a leader's two prepares or commits get one.

**Test.** `TestEachAdversaryCostsAQuickLedgerNothingButTime` has leaders that forge outlines. Nothing was changed.
