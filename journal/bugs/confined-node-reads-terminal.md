# A confined program outlived the validator, and read the operator's terminal

**Found by.** An independent tester (a model).

**How it showed.** A hostile node started a child in a session of its own. After the validator had stopped, that child read a passphrase from descriptor 2.

**Cause.** The node got the supervisor's own standard error, and Landlock does not cover what is open already. Nothing kept a process in its group, or ended that group after an orderly stop.

**Fix.** A confined node writes to a pipe, which its parent copies to the log a line at a time. `setsid` and `setpgid` report success and do nothing, so scripts that call them still work. The group is killed whenever the node ends, and after a builder's `version`. Descriptors above 3, which the supervisor may have inherited, are closed. Followers get the same. The filter's rule against typing into the terminal has gone, since no terminal is left.

**Tests.** `TestAConfinedNodeReachesTheLogOnlyThroughAPipe`, `TestWhatAConfinedNodeStartedEndsWithIt` and `TestAStrayDescriptorIsNotPassedOn`.

**Cost.** A pipe and 64 KiB for each confined node. While its parent is paused, a node blocks once the pipe is full.

**What is left.** If the supervisor itself is killed, nobody ends what a node has started. That stays confined and has no terminal, but may hold its ledger's ports.
