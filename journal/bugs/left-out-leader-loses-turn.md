# Two faulty leaders in a row could cost the next honest one its turn

**Found by.** The developer (a model), when less padding shifted a simulated run.

**How it showed.** Two faulty leaders left a validator out of their attendance, and the second kept its block from it. That validator led next. The first peer that it asked for the block was faulty too, and it greeted its round 30 ms too late.

**Cause.** A leader that has missed two blocks gets only a short wait unless it speaks, and one that lacks its parent had nothing to say.

**Fix.** When its first request has failed, it sends its offer to everyone. Any message clears a leader, so it then gets the ordinary wait.

**Test.** `TestFramersAndOneMistakenValidatorSkipNoLeaderThatIsOnTime`, unchanged, fails without it.

**Cost.** One small message to each validator, at a height where the next leader has had to ask twice.
