# A launch that took a retiring ledger's slot stopped its nodes before they had closed it

**Found by.** An independent tester (a model), in the area of the operator's tools, by reading. It was then shown on real processes.

**How it showed.** All 32 slots were in use, and an approved launch waited. It began in the block that retired quill. On two of four validators' hosts `export` never said `final`, so they could approve a successor only by force.

**Cause.** The supervisor kept the old ledger's last state and then gave its ports away, within a second. That was older than closings, which a node makes once a second and must then get from its peers.

**Fix.** The supervisor first waits until the old node holds a quorum's closings, for as long as `approve` waits for them: 10 s. It saves the new genesis only after that, since a restart would drop the old node.
A rest for the slot on the provider was rejected: it changes the rules, and needs a new period.

**Test.** `TestALedgerIsClosedThoughALaunchTakesItsSlotAsItRetires` failed before the fix. Its first version won the race, so one node is now frozen for a moment.

**Cost.** A node in a reused slot started about a second later, or 10 s if no quorum had closed the old ledger. After a fresh retirement it [now always waits 10 s](bug-slot-reuse-strands-late-validator.md).

**Limits.** A validator that is down, or over 10 s behind the others, finds their old nodes gone. It needs `--force` to approve a successor.

**Still open.** `TestAValidatorThatComesBackAfterTheOldNodesAreGoneLearnsThatTheLedgerIsClosed` is expected to fail. It holds the old node in place of filling every slot; a version that filled them showed the same, in 40 s.
The others keep the closings on their disks, but nothing serves them once the old nodes are gone. No fix was tried.
