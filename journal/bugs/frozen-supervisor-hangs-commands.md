# Commands waited for ever on a frozen supervisor

Found by an independent tester (a model), on real processes.

**How it showed.** With the supervisor stopped by SIGSTOP, `validator status` still ran after 70 s, with or without `--wait 5s`.

**Cause.** Orders to the supervisor had no timeout, since some rightly take minutes.

**Fix.** While an order is under way, the command probes the supervisor every 2 s, and gives up if a probe goes unanswered for 20 s.

**Other options.** A heartbeat from the supervisor would have made the long orders of an older one fail.

**Test.** `TestAnOrderEndsOnceItsSupervisorIsSilent`.

**Cost and limits.** `--wait` can be overrun by 22 s. A node still waits for a frozen supervisor's signer.
