# A node that restarts forgets the transactions that it had accepted

**Found by.** [A storm of restarts](tracing-a-restart-storm.md#results), in which six accepted payments expired. An independent reader (a model) held it against [the promise](../docs/promises.md#fair-turns).

**How it shows.** A node accepts a payment and restarts before any leader has it. The payment is never saved, unless its sender sends it again. No receipt was given, and no funds are lost.

**Cause.** The pool is only in memory.

**Tried.** A draft appended each accepted transaction to a file before the answer, and offered the file's contents to the pool again once the node had caught up. It was written but never run, and was left out for two faults that reading showed:

- Until the pool has taken them again, the node holds transactions that it does not know of. A halted ledger's node would refuse one as `halted`, and could then save it after the halt. That is a wrong answer, which is worse than this bug.
- The file is not flushed, so a power cut still forgets. A flush would delay every answer.

A fix must have the door count the recalled transactions as waiting from the start.

**Open.** `TestARestartedNodeSavesWhatItHadAccepted` is expected to fail.
