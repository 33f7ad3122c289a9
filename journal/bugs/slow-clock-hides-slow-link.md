# A slow clock hid a slow link

**Found by.** It was left over from [the proof that runs out](slow-link-serves-stale.md). It was shown in the engine's harness, and not on the real programs.

**How it showed.** A node's clock was 20 s slow, and its links' delay grew to 20 s and stayed there. The node called itself caught up with a block that was 21 s old.

**Cause.** A node dated a block by its stamp and its own clock. Blocks that were late by the clock's error looked new, so it sent no echo.
It was wider than was thought: the age was unsigned, so a stamp from the future counted as new too, and a slow clock hid every smaller delay.

**Fix.** The age has a sign. A block is also dated by the uptime since the block that came soonest, which no clock enters, and the greater age counts.
That measure begins anew whenever echoes show that the links are quick, so that drift or stamps that were once ahead cause no echoes for ever.
On a far link it never did, and [the rule has changed since](clock-step-on-far-link-never-serves.md).

Sending echoes also while blocks seem on time was rejected, since [echoes have made a large network collapse](restarts-collapse-1950-nodes.md).

**Tests.** `TestASlowClockDoesNotHideASlowLink` fails without the fix. `TestStampsThatWereOnceAheadCauseNoEchoesLater` fails if the measure never begins anew.

**Cost.** None with a right clock. A node whose clock is over 2 s slow now exchanges echoes, as one with a fast clock does.

**Limit.** The measure needs one block that came in time since the node started. A follower whose links were 20 s late from its start never caught up in the harness, with a clock 20, 40 or 60 s slow.
