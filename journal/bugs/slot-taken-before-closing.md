# A launch that took a retiring ledger's slot stopped its nodes before they had closed it

**Closed:** [the provider records a ledger's end](../the-provider-records-the-end.md). The slot waits for that, and the provider's nodes serve the last state.

**Found by.** An independent tester (a model), in the area of the operator's tools, by reading. It was then shown on real processes.

**How it showed.** All 32 slots were in use, and an approved launch waited. It began in the block that retired quill. On two of four validators' hosts `export` never said `final`, so they could approve a successor only by force.

**Cause.** The supervisor kept the old ledger's last state and then gave its ports away, within a second. That was older than closings, which a node makes once a second and must then get from its peers.

**Fix.** The supervisor first waits until the old node holds a quorum's closings, for as long as `approve` waits for them: 10 s. It saves the new genesis only after that, since a restart would drop the old node.
A rest for the slot on the provider was rejected: it changes the rules, and needs a new period.

**Test.** `TestALedgerIsClosedThoughALaunchTakesItsSlotAsItRetires` failed before the fix. Its first version won the race, so one node is now frozen for a moment.

**Cost.** A node in a reused slot started about a second later, or 10 s if no quorum had closed the old ledger. After a fresh retirement it [now always waits 10 s](slot-reuse-strands-late-validator.md).

**Limits.** A validator that is down, or over 10 s behind the others, finds their old nodes gone. It needs `--force` to approve a successor.

**The test under load.** It once failed on four overloaded cores, and its output was lost. Three copies beside 21 busy processes on four cores failed 6 times of 6, all in `devnet up`: the 60 nodes that only filled the slots starved the rest.
Load that began after the start broke nothing. The test now fills the slots with ledgers for which no node starts. Under the same load it passed 6 times of 6, and it still fails without the wait.
It could also have sent SIGSTOP to process 0, its own group, had it first looked after the slot was taken.

**Still open.** `TestAValidatorThatComesBackAfterTheOldNodesAreGoneLearnsThatTheLedgerIsClosed` is expected to fail. It holds the old node in place of filling every slot; a version that filled them showed the same, in 40 s.

The others keep the closings on their disks, but nothing serves them once the old nodes are gone. To see what a fix must carry, the test copied files between the homes:

| The late validator was given | Its export |
| --- | --- |
| Nothing | Not `final`. It was at block 5, and the ledger had ended at 54 |
| The closings | Not `final`: they are of a block that it lacks |
| The closings and `retired/1.snapshot` | `final` |

So to serve closings from the provider's node, which would be small, does not help a validator that was down before the end. Nor can the old node run on: a validator has 32 ports of each kind, and a slot is reused only when all have been taken.
The copy is no fix either. A home's last state is believed without proof, and names the set whose closings count, so this only takes the other operator's word, as `--force` does.
A fix needs a service that gives a stopped ledger's state with the headers that prove it. That was not built.
