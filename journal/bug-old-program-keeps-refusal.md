# `asset show` goes on saying that a freeze has not got through, if the destination is on version 5

**Found by.** An independent tester (a model), whose report this is.

**Kind.** A wrong answer, and a small one: the manual says that a native program must be built with the validator's release. But the supervisor runs the old one.

**Promise.** docs/currencies.md: "`harbor asset show` warns until it has got through".

**Trigger.** The issuer's ledger is on version 6. A destination stays on 5, since `[programs]` still names 0.4.0's program. It refuses a freeze for lack of room, and takes it once its limit is raised.

**Expected.** The warning ends. **Got.** 40 s after the freeze arrived, it still says "the issuer's word has not got through: the destination has no room".

**Cause.** Only a returned echo clears `Refusal` (`app/arrears.go`). A ledger on version 5 swallows the echo, and by reading none is sent again while `Echo != 0` and nothing else is due, even after that ledger upgrades.

**Fix.** Repeat an unanswered echo, or have the provider return it for a destination on version 5 once that has confirmed it.

**Repeats.** 2 of 2. The control upgrades the destination's program too, and passes.

**Open.** `bugs/run old-program-keeps-refusal` shows it, and is expected to fail. No fix has been tried.
