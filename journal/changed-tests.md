# Whether changed tests are still as strict

A test that changes together with its code can come to prove less, and its author is the worst placed to notice. So
every test that release 0.2.0 deleted or altered since `0438178` was compared with its replacement, by a reader who had
written neither. Where reading left doubt, the code under test was switched off to see whether the test failed.

## Weakened, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestRandomHistoriesAgreeWithTheModel` | It took over the 8 seeds of the transfers' model, and its own fell from 12 to 8 | 12 seeds |
| `TestFirstRoundsSucceedWhenEveryBlockIsOfTheLargestSize` | A node now refuses what the next blocks cannot take, so the test sends again. It did so without limit | A batch must be taken within four blocks. The workload, the latency, the demand for a full block and for no second round are unchanged |
| `TestBlocksGrowWhileTheyAreQuickAndShrinkWhenTheyAreNot`, replaced by the tests of `flow` | Nothing showed that the largest transaction always fits, that no block passes the protocol's limit, or that one failed round shrinks a block | All three are checked |
| `cli/usertest`'s bad input | An unknown query had to list only two of the ledger's queries | It must list all |
| The tests of the schedule | Shares by power, and the limit on a censoring third, were checked only under version 3 of the rules | Under the earlier versions too, which a network runs until it moves |
| `TestALockThatComesAfterTheSkipGoesToTheNextLeader` | It looked at each node's first copy, which a broadcast could also have sent to the next leader | That leader must get one copy more than the others |

## Unchanged, but blinded by new code

`make planted` found these. No reading of the tests' differences could have.

| Planted bug | Why no test noticed | Now |
| --- | --- | --- |
| The next leader does not ask committers for the last block | It got the block from a carrier. Without carriers it still collected the prepares, and so made a quorum with its own commit | The test also runs with both taken away |
| No allowance for forwards | The test allowed three times a block's transactions. With the bug 3,338 were sent again and the block took 1,927; without it, 584 and 1,142 | Under half of the backlog may be sent again |

Two more planted bugs no longer fitted the source. `make test` now checks that the text of each of the simulator's is
still there.

## As strict as before

| Change | Why nothing was lost |
| --- | --- |
| The tests of crowding and of the kernel's totals are gone | So is their code: no node reads the host's load |
| The lanes' tests count `Lanes` and not 8 | They run at both widths with the same rounds and bounds. The proof also refuses a negative carry, and four bugs are planted for AVX2 |
| `TestPairsNeedNoAVX512`, `TestEveryAlertUsesMetricsThatANodeServes`, `TestDevnetsNeverShareAPort` and the explorer's test of a retired ledger | They moved. The first two also check more |
| The transfers' model is gone | [One history](one-history.md) has its checks, its replay and its counts of rare events |
| The largest batches of all consumers fit one block only under version 2 | Under version 3 a leader sheds proofs, and `mempool` tests that every packet still gets in |
| The tests of raises, of a full outbox, of a paused downtime window and of a retired ledger's evidence | Version 3 changed those rules on purpose. The earlier rules keep a test of each, the last in the random histories |
| The engine's harness skips a round with a quorum's votes, and a patient leader waits from block 12, not 8 | Both follow a changed rule, and assert the same. The lessons still cover joining a third's skip |
| A node that is catching up serves an export | On purpose, and the test demands a refusal if the state is older than was asked for |

No other timeout, tolerance, workload or seed was eased.
