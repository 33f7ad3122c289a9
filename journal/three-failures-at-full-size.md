# The three failures at 1,950 nodes

## The question

Do the promises and the pace hold through an update storm, a stalled consumer and a flood of evidence, with 13 ledgers at 2,000 tx/s?
[One machine](release-at-full-size.md#in-their-place-on-one-machine) has shown the promises among 150 validators, but at a tenth of that load, and it was overfull. The full load takes about 230 busy cores,
and the floods grow with the number of validators and relays. So the smallest run that answers has 150 machines of four cores, and three for the load.

`scripts/three-failures.sh` plays all three on one network, one after another. It was rehearsed with five validators on one machine.

## The answer

The promises held, and every ledger kept its block a second. This is one run of `9d0ee561`, on AMD EPYC machines with AVX-512, in three regions and the near placement. Each ledger had 900,000 accounts, and the provider a million delegations.
All 12,580,000 transactions of the load were saved. Two of the three audits passed, each over all blocks and its own third of the receipts. The third had not finished after five minutes, when the machines were given back.

| Seconds | What happens | Provider, p99 in ms | Worst consumer, p99 in ms | Outcome |
| --- | --- | --- | --- | --- |
| 5 to 20 | Nothing | 1,551 | 1,687 | |
| 30 to 40 | 5,000 stake changes, with the relays down | 1,695 | 1,487 | They landed in two blocks, 4,555 in one |
| 40 to 125 | The relays stay down | 1,695 | 1,775 | All twelve consumers halted at the end of their leases, near second 130 |
| 142 to 155 | The relays have returned | 2,623 | 3,647 | Five seconds after the return, each consumer was within 3 blocks of the provider |
| 175 to 200 | Tessel is dead, and 100,000 holders withdraw | 2,079 | 1,855 | The requests took 15 blocks |
| 260 to 285 | 10,000 copies of evidence from five ledgers | 1,871 | 1,887 | One penalty of exactly 5%, on 44,649 holders |
| 440 to 500 | Tessel is retired, and the withdrawals are paid | 1,631 | 2,735 | The last holder had been paid by second 511. The published bound was second 572 |

The provider's longest gap was 1.7 s. What users sent during the 10 s halt was saved within 34 s.

The waits are longer than the wide exam's calm 1,320 ms, also between the failures. Region B's load host was full, and its generator fell up to 2.4 s behind its plan, which counts as waiting.
That is not all of it: from second 285 to 440, region A's users had 1,359 to 1,599 ms, and C's 1,519 to 1,935. The rest was not traced.

## Two false starts

The first attempt asked for more delegations than `layout` allows, and the second retired all twelve consumers. After the rehearsal, `retire_after` was lowered from 150 s to 40 to shorten the run, on the wrong guess
that it counts from the end of `unbonding_period`. It counts from the end of `maturity_period`, and the retirement follows a `trust_period` later. So the relays' outage retired everything, as the manual warns.
The two cost a third of the machine time. A rehearsal must have the very settings of the run.
