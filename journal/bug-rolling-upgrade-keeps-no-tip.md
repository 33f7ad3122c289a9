# After a rolling upgrade, a retired ledger's last state stopped verifying

Found by an independent tester (a model), who was breaking the fixes for retirement, votes and keys.

**How it showed.** Every validator of 0.2.0 installed the new program and ran `validator restart`. All ledgers moved to rules 4, yet a consumer that was retired later
had a tip of 14 for 24 blocks, and no balance or export verified once the horizon had passed.

**Cause.** That command restarted only the nodes. The relay runs in the supervisor, and the old one brings no last header.

**Fix.** Once every node is back on another build than the supervisor's, the command restarts the supervisor too. The fix is in the command
because that is the new program, while the supervisor is the old one.

**Test.** `TestARestartOnANewReleaseReplacesTheSupervisorToo`, which failed without the fix.

**Cost.** An upgrade stops the validator's nodes a second time, together and briefly.

**Left open.** The supervisor stays old while a restart is planned or a node is held (a new one would start that node), with `--ledger`, and if the two builds
have the same version and commit. The move to new rules still counts only the nodes' programs.
