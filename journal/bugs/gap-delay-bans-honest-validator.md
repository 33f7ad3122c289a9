# A partition alone gets an honest validator banned

**Found** by an independent tester (a model), in the area `known`, by comparing the promises with the code.

**How it showed.** The manual said that the network "can delay, and nothing more". A validator that was cut off for one `downtime_window` was slashed and banned.

**Cause.** The sentence was wrong, and the behaviour stays. The other validators see the same thing whether a validator is cut off or down: no message. Any rule that punishes the one punishes the other, and the requirements ask for a slash and a
permanent ban for downtime.

| Idea | Why it fails |
| --- | --- |
| Excuse a validator that shows afterwards that it was running | A signature proves no time. One that was down can sign the missed blocks, or skips of its last height, when it returns |
| Jail by default | Harbor promises the ban. `downtime_outcome = jail` is there for a network that prefers it |

What limits the harm: the window is a day by default, the slash is 0.01%, one honest carrier is enough to get round a cut, and the supervisor warns after 30 blocks. A cut that takes a third of the power or more stops the ledger, so
no window runs and nobody is reported. Delay short of a cut was a real bug, and is [mended](../waiting-for-attendance.md) up to a stated bound.

**Fix.** `docs/promises.md` now names this one lasting harm beside its assumptions. `TestAValidatorThatIsDownGetsOnePenalty` and `TestAValidatorThatIsTooFarToAttendIsWarnedAndThenPunished` show the behaviour.

**Cost.** None. No code changed.
