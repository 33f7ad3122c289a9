# What the fixes of 0.5.0 cost the main job

Several fixes touch the path on which a transaction is saved: the check of who may sign, the charges of work, the flush of a block, the signer's record, and the watch for a hung disk.
They were timed together, and not one by one.

`scripts/one-machine.sh busy` ran on release 0.4.0 and on 0cccc761 in turn, on an otherwise idle AMD EPYC with 32 cores. That is 150 validators, with one consumer at 2,000 transactions a second.

| Pair | p99 of 0.4.0, ms | p99 after, ms | p50 of 0.4.0, ms | p50 after, ms | A consumer's node on 0.4.0, cores | After, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,175 | 1,159 | 663 | 655 | 0.055 | 0.050 |
| 2 | 1,151 | 1,167 | 651 | 651 | 0.054 | 0.052 |
| 3 | 1,135 | 1,127 | 639 | 631 | 0.047 | 0.045 |

The median p99 rose by 8 ms, which is within the old release's range. Every run saved all 78,000 transactions, and passed the audit.

## After the fixes for links and admission, and through a freeze

Release 0.4.0 and ea2ad92b ran in turn on the same kind of machine, with the same network and load, for 65 s. From second 35 to 50, every fifth validator was frozen on both ledgers (`harbor-lab fault pause`), which is 30 of 150.
Each cell is the p99 in ms, of 0.4.0 and then of the new code.

| Pair | First 9 s | Calm | Frozen | After the thaw | Longest gap after the thaw |
| --- | --- | --- | --- | --- | --- |
| 1 | 1,223, 1,135 | 1,143, 1,127 | 1,327, **1,703** | 1,159, 1,135 | 1,356, **1,649** |
| 2 | 1,143, 1,119 | 1,127, 1,127 | 1,247, 1,215 | 1,135, 1,135 | 1,235, 1,253 |
| 3 | 1,127, 1,135 | 1,135, 1,127 | 1,239, 1,303 | 1,143, 1,191 | 1,205, 1,320 |

Calm waits are unchanged. Through the freeze the median rose by 56 ms, and one run was 376 ms worse than any of 0.4.0's. Each run draws other keys and so other leaders, and three runs cannot tell that from a cost. It was not traced.
Every run saved all 130,000 transactions, and passed the audit. The machine's processor time was 819 to 947 s for 0.4.0, and 841 to 860 s after.

## After the fixes for thin links and batches

The same runs were repeated with a36e107c. Since the last table, the path had gained a second id for some transactions, another ranking of senders in small parts, and less padding on a link that has been full.

| Pair | First 9 s | Calm | Frozen | After the thaw | Longest gap after the thaw |
| --- | --- | --- | --- | --- | --- |
| 1 | 1,223, **1,967** | 1,151, **1,223** | 1,311, 1,231 | 1,135, 1,151 | 1,345, 1,239 |
| 2 | 1,151, 1,183 | 1,127, **1,175** | 1,255, **1,631** | 1,135, **1,247** | 1,270, **1,567** |
| 3 | 1,151, 1,143 | 1,159, **1,175** | 1,335, 1,295 | 1,159, 1,151 | 1,292, 1,325 |

The calm median rose by 24 ms, or 2%, and each run was above all three of 0.4.0's. So that is probably a cost, and it has not been traced. Through the freeze the median fell by 16 ms, but one run was again far worse.
In that run the machine waited 88 s for its host's processors, against 3 to 40 s in the others. Every run saved all 130,000 transactions, and passed the audit.

## After the log of accepted transactions

The path has since gained an unflushed write before each batch's answer, and another rounding of a thin block's shares. The second set also has a timer round that write, and a limit from a far node's first trial of its uplink.
The benchmark's host was shared this time. The last column is how long the machine waited for its processors, which was 3 to 40 s in most earlier runs.

| Code, and pair | First 9 s | Calm | Frozen | After the thaw | Waited for processors, s |
| --- | --- | --- | --- | --- | --- |
| 9850b795, 1 | none, 1,151 | none, 1,191 | none, 1,535 | none, 1,263 | 1,867, 23 |
| 2 | 1,151, 1,159 | 1,815, 1,151 | 1,479, 1,343 | 1,191, **2,047** | 346, 57 |
| 3 | 1,167, 1,135 | 1,183, 1,143 | 1,183, **1,487** | 1,239, 1,183 | 44, 49 |
| a775d4b4, 1 | 1,479, 1,159 | 9,343, 1,175 | 1,503, 1,495 | 1,207, 1,167 | 349, 85 |
| 2 | 11,903, 1,199 | 5,247, 1,255 | 1,415, 1,399 | 1,183, 1,295 | 289, 187 |
| 3 | 1,159, 1,159 | 1,159, **1,343** | 1,511, 1,439 | 1,519, 1,263 | 143, 137 |

Release 0.4.0 was starved in four of its six runs, and in the first it saved only 22,570 of 130,000. So these medians show no gain. Only each third pair is a fair comparison.
Of those two, the calm p99 was once 40 ms better and once 184 ms worse, and the frozen one 304 ms worse and 72 ms better. A cost of a few percent can be neither shown nor ruled out.
Every run of the new code saved all 130,000 transactions, and passed the audit.

## Not timed

A quick ledger and the full 1,950 nodes were not timed. One fix has a known price: [a module's ledger has half the work](bugs/slow-module-bans-slower-validator.md#the-cost).
