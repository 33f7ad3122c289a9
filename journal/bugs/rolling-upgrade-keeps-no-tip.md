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
have the same version and commit.

## The supervisor's rules count

In those cases a ledger could move to rules that the relay and the signer did not know, since only the nodes' programs were counted. Now the supervisor tells each node its newest rules, and the node announces no later ones.
A supervisor that does not say is taken for one of version 5. Refusing a partial restart was the other choice, but trying one node first is what that is for.

**Test.** `TestALedgerMovesToNoRulesThatItsValidatorsSupervisorsLack` failed without the fix. On real processes, four validators of 0.4.0 restarted only their providers' nodes on this release. The provider stayed on version 5 until three supervisors were new.

**Cost.** Peers treat such a node as one of 0.4.0.
