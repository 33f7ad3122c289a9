# A flood of a ledger without a fee stops the other nodes on its disk

**Open.** An independent tester (a model) found it, and it was [listed as a limit](floods-by-design.md). That a free ledger can be filled is one. That it takes the provider's node along has no proof.

**How it shows.** One validator has 12 MiB left. Valid payments come at 4,000 a second to a consumer without a fee. The disk fills, and that validator's node of the provider stops once it has used the 2 MiB that its log had set aside.

**Cause.** All of a host's ledgers share its disk, and none has a quota.

**Options.** These were weighed by reading the code, and none was built.

| Option | What stands against it |
| --- | --- |
| A node of a free ledger refuses new transactions while its disk is nearly full | The sender turns to the validator with the largest disk, and all must save its blocks |
| The supervisor holds a free ledger's node while the disk is nearly full | This would protect the others, and is the one to build. It must tell a flood from another program's files, since the validator is punished for the downtime |
| Prune a free ledger by default | The blocks that it drops may be the last copies |
| A quota of the file system | The service has no right to set one |

Until then, approve no ledger without a fee, or set `keep_blocks`.

**Test.** `bugs/run free-ledger-fills-disk` shows it on real processes, and is expected to fail.
