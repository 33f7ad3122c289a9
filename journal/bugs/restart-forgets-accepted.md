# A node that restarts forgets the transactions that it had accepted

**Found by.** [A storm of restarts](../tracing-a-restart-storm.md#results), in which six accepted payments expired. An independent reader (a model) held it against [the promise](../../docs/promises.md#fair-turns).

**How it showed.** A node accepted a payment and restarted before any leader had it. The payment was never saved, unless its sender sent it again. No receipt was given, and no funds were lost.

**Cause.** The pool was only in memory.

**Fix.** Before it answers a batch, a node appends what its pool has taken to a file (`node/accepted`), with one write and no flush. It holds no lock on the engine meanwhile.
Once the file has doubled, and grown by 256 KiB more, it is written afresh from the pool. That threshold is new, since nothing bounded such a file before.

A start checks the signatures, and gives the transactions to the pool as *recalled*. They wait apart until the node follows its ledger, and then enter as if another member had accepted them.
Those that find no room are tried again at each turn.

| Option | What stands against it |
| --- | --- |
| Offer the file to the door once the node has caught up, as a first draft did | Until then the node holds transactions that it does not know of. It would refuse one as `halted`, and could save it after the halt |
| Pool them at the start | The state is then a snapshot up to 600 blocks old, in which a sender may have no funds |
| Write before the pool has taken them | A start would recall what was refused as `pool_full` |
| Refuse a batch whose write failed | The pool has it by then, so the refusal would be false |

A transaction can also leave the pool unsaved, and be refused when it is sent again. The file is told before that answer, or is deleted if it cannot be written.

**Tests.** `TestARestartedNodeSavesWhatItHadAccepted`, the three in `engine/recall_test.go`, and those of `node/accepted`. On four real validators under 2,000 payments a second, one accepted five payments
while the others were frozen, and then all four nodes were ended. That was done once with a kill of that node, and once with a clean stop. Before the fix none of the ten was saved, and with it all were.

**Cost.** A batch of one takes 4.5 µs on ext4, and one of 100 takes 240 µs, with the rewrites. A disk that blocks writes now delays answers, [by a second at most for an acceptance](hung-disk-hangs-submit.md).

**Limits.** [A power cut still forgets](power-cut-forgets-accepted.md). So does a restart while the disk is full, and a damaged record hides those after it.
Release 0.4.0 ignores the file. A host that goes back to it and returns within a transaction's two minutes may thus recall one that 0.4.0 has refused, and so may a backup that young.
