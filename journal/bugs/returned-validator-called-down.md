# A validator that came back during a halt was called down as blocks resumed

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** The explorer called it down for 6 s.

**Cause.** While blocks have stopped, a node goes by who answers it. With the first new block it went by attendance again, which still told of the time before.

**Fix.** It goes by who answers for the first 5 s of blocks after such a stop. That is the span by which attendance calls anybody absent, so no threshold is new.

**Test.** `TestAValidatorThatCameBackWhileBlocksHadStoppedIsNotNamedAsTheyResume` failed without the fix. It uses a stall, and no halt was tried in a browser.

**Cost.** None.
