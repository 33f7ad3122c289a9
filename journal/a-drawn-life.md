# Chaos draws a network's whole life

Testers of release 0.4.0 found few bugs with random faults, and many where two features met: a retired ledger and a new host, a pause and a full state.
No test brought such pairs together. And the audit checks only that what happened was right, while most of those bugs were things that never happened.

`harbor-lab scenario chaos --life` draws steps and their order from its seed, plays them with the operators' own commands, and ends with one check that things still happen. [The manual](../docs/testing.md#a-networks-whole-life) lists both.
Without the flag, `chaos` draws and checks what it did before.

## Choices

| Choice | Why |
| --- | --- |
| Features are steps, like acts | A gap that comes before a retirement and one that comes after it are different cases. Only standby hosts and the old release are fixed at the founding |
| Three quarters of the steps, shuffled | A test shows that 20 seeds have every pair in both orders |
| A retirement does not wait | So faults, leavers and new hosts meet a ledger that is ending |
| Proxies make the distance | They need no root. A link takes the round trip of the validator that was dialled, so there are no regions |
| Ledgers without a first state fill the slots | The first try gave them a real one. Validators then ran a node of each once it had retired, which made 280 processes |
| The old release is upgraded before an act in which it has known bugs | Otherwise those would end most such runs |
| No double-sign | The only standby takes the leaver's seat. Plain `chaos` has them |

## Losing one block

`abandon` needs a block that every host has lost, and no signer has passed. The step kills one validator's nodes just after a block, and the others once they have committed the next. That window is under one block interval.
So it reads the signers' records before it wipes anything, and tries up to five times. If all five are late, it reports a missed bound on speed.

At first the operators gave up the block one by one, with their nodes running. In seed 22 the ledger went on after the third, and the fourth's node stopped: it knew the lost block's certificate, and saw another.
That is by design, and its message names the command that then mended it. The step now holds the nodes until all have agreed, so that the check for crashes excuses nothing.

## What it found

| Programs | Flags after `--life` | Result |
| --- | --- | --- |
| 0.4.0 | `--seed 3 --only shared,gap,leave,retire,replace,full,distance,abandon` | The pause never reaches the full ledger |
| 0.4.0 | `--seed 4 --only reuse,replace` | No node serves the retired ledger, so it gets no successor |
| 0.4.0 | `--only retire,replace`, with two seeds that replace the hosts first | Passes |
| 0.5.0 | 22 whole lives, three of them from 0.4.0 and two with a module | No bug of the product |

Testers had found both bugs of 0.4.0 before, and this was written after reading their reports. It also found [a bug of the load](bugs/load-asks-the-slots-new-ledger.md).
The lives ran two to four at once on four cores, while the step `abandon` was still being changed. Four more runs, of seeds 12, 13, 22 and 24, showed flaws of the scenario itself. Those were mended, and only 24 was played whole again.

## Cost

CI plays the first of those lives. It took 81 to 111 s on two cores that other lives were using too, and up to 126 s beside eight busy loops.

Twelve more fresh seeds ran on eab22175, with a module, and half of them from release 0.4.0. They found nothing.

## Not covered

A command never runs during a fault, and the faults do not overlap the other steps, apart from a retirement. No life has a vote on a real ledger's end, a forced takeover, `--forget`, a lost block of the provider, pruning, or a native program.
