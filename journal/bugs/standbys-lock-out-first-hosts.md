# Standbys that nobody could dial never gave their shifts back

Found by an independent tester (a model), on real processes.

**How it showed.** Four validators published only their first hosts' addresses, and restarted those together. No block came in 90 s. A network's only validator went on making blocks, but its first host never caught up.

**Cause.** Only the host on shift listened, and a lonely host never got a shift. So a first host needed company to get its shift, and its shift to get company.

**Fix.** Hosts that all reach nobody [take turns](../shifts-by-reach.md). A lone validator's standby is never lonely, so a host that stands by and has been lonely for 4 s also listens, for 4 s in every 8. The host on shift dials its own published address, and finds it there.

**Other options.** If it always listened, two hosts under one name could each dial only itself.

**Test.** `TestHostsThatReachNobodyTakeEverLongerTurnsOnALedgerThatStandsStill`, `TestStandbysFindEachOtherWhenEveryPrimaryIsCutOff` and `TestAMeshThatOnlyDialsCanListenForAWhile`.

**Cost and limits.** A validator with over a third of the power and a standby, all of whose peers are down, stops answering reads at its first turn: a new engine needs a quorum to catch up.
