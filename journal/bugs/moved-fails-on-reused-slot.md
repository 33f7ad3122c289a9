# `validator moved` failed on a running validator once a slot had been reused

**Found by.** An independent tester (a model). It came with this release's lodgers, the nodes of retired ledgers whose slots newer ones have taken.

**How it showed.** A network had launched 32 consumers. A moved home waited, and `validator moved` failed each time with "another process is using signed/1". The 31 ledgers after that one went on waiting.

**Cause.** The command holds a ledger's node while it changes the record, but looked for that node in a list which leaves lodgers out. `--forget`, the export of a last state, `rotate-key` and the check for holds before a restart read the same list.

**Fix.** `Status.NodeOf` and `Control.Node` find a ledger's node wherever it runs, and the other two checks read `AllNodes`. Putting lodgers into `Nodes` would have been shorter, but `CheckMove` takes the last node of a slot for the one that has its ports.

**Cost.** None.

**Test.** `TestANewHostServesARetiredLedgerThatHasNeitherItsSlotNorItsProgram` failed with the tester's message. Only `moved` has a test with a lodger.
