# A slow clock hides a slow link

**Open.** It was left over from [the proof that runs out](bug-slow-link-serves-stale.md). It is shown in the engine's harness, and not on the real programs.

**How it shows.** A node's clock is 20 s slow, and its links' delay grows to 20 s and stays there. The node calls itself caught up with a block that is 21 s old.

**Cause.** A node dates a block by its stamp and its own clock. Blocks that are late by just the clock's error look new, so it sends no echo.

**What was considered.** Echoes go by uptime, so sending them also while blocks seem on time would show the delay. That adds messages to every healthy ledger, and was not tried.

**Test.** `TestASlowClockDoesNotHideASlowLink` is expected to fail.
