# The fixed cost of a block

An idle node among 150 takes 9.4 ms of processor time a second in `scripts/one-machine.sh busy`, and the goal is 5. A quick ledger pays for a block up to 14 times a second.
There a node and its signer take 0.17 to 0.18 cores, and the goal is 0.16.

**Three changes take 4 to 7% off an idle node, and 4 to 9% off a quick validator. The first goal is still missed, and the second is not shown to be met.** Neither was timed again on a quiet machine.

## How small gains were measured

All figures are from four cores of a shared AMD EPYC (family 26, with AVX-512). One build took from 5.0 to 7.3 ms a second there, from run to run, which hides any gain of 5%.
So each run was one network, whose validators ran the different builds side by side, dealt out in order of stake. They all handled the same blocks at the same moments.

A figure is the median of a group's times in `/proc/PID/task/*/schedstat`, without the largest fifth of the validators, which lead most blocks. Groups with nearly the same node code differed by about 2%.
Idle processes had one thread, as on a crowded machine, and quick ones had two.

## What a block needs

Times are from `perf`, for 150 idle validators with uneven stake, when a node took 5.7 ms a second and its supervisor 2.6.

| Work | Count for each block | Node, ms | Supervisor, ms | Needless part |
| --- | --- | --- | --- | --- |
| Certificates | Node: prepares, commits, and the rest of the attendance. Signer: one, or two for a quick block | 1.03 | 0.35 | A node checks no vote twice. The signer had a batch for each certificate |
| Flushes | Two in each process | 0.17 | 0.15 | None |
| Allocating and collecting | About 560 KB in a node | 0.76 | 0.31 | About a sixth of the node's bytes |
| Go's monitor thread, and waking it | Once for each burst of system calls | 0.30 | 0.09 | Calls that cannot sleep need not wake it |
| Go's scheduler | 55 to 70 context switches in a node | 0.37 | 0.12 | See the last section |
| The engine's turns | One for each event | 0.40 | | |
| Running and storing the empty block, without its flush | | 0.52 | | |
| The supervisor's reads of the provider, mostly to renew its profile | None: they go by the clock | 0.70 | 1.15 | See below |

Certificates and flushes set a floor of 1.2 ms for a node on this processor, before any message.

A certificate is the smallest quorum among the votes that its collector holds when it first has one. A smaller one would mean waiting for more votes.

**About half of an idle supervisor's cost is peculiar to a devnet.** A home renews its profile five times while a checkpoint lasts. That is every few seconds there, and every ten minutes with the default settings.
With the default periods a supervisor took 24% of its node's time, where it otherwise takes 35 to 44%. What a node saves by them was lost in the difference between runs.

## The changes

| Change | Why it helps |
| --- | --- |
| 1. The signer checks all of a request's certificates in one batch, and encodes its record once, not three times | Each key has one term in a batch. The same signatures are checked, and nothing is stored or signed before they hold |
| 2. Calls to the signer, and looks at a link's TCP state, do not tell Go's scheduler | The monitor thread stays asleep. Links were already read and written that way |
| 3. Certificates, attendance, the leaders' schedule and the survey of clocks make less garbage. The schedule finds a seat by its place | The schedule searched for 150 names several times a block |

This is one window of 30 s among 150 idle validators, with 30 in each group.

| Build | Node, ms a second | Its context switches | Supervisor, ms a second |
| --- | --- | --- | --- |
| `90ef31ae` | 6.64 | 61 | 2.82 |
| With 1 | 6.78 | 63 | 2.66 |
| With 1 and 2 | 6.52 | 52 | 2.60 |
| With all three | 6.26 | 53 | 2.58 |

These are all the other runs, in ms a second. Two figures in a cell are two windows of one run. The last two rows compare with `90ef31ae`, and the others with `9dc5812d`.

| Network | Node before | Node after | Supervisor before | Supervisor after |
| --- | --- | --- | --- | --- |
| 150 idle | 7.32 | 6.83 | 2.84 | 2.74 |
| 150 idle | 5.80, 5.75 | 5.37, 5.42 | 2.36, 2.33 | 2.25, 2.23 |
| 150 idle | 5.48, 5.02 | 5.19, 4.73 | 2.30, 1.76 | 2.28, 1.66 |
| 48 quick at 192 tx/s, slowed to 4.5 blocks a second | 22.2 | 22.0 | 8.9 | 8.4 |
| 30 quick at 120 tx/s, with 11.3 blocks a second | 30.4, 35.4 | 29.7, 32.2 | 13.3, 13.7 | 12.3, 12.7 |
| 150 idle, with the default periods | 5.72 | 5.49 | 1.44 | 1.32 |

## Tried and left out

| Option | Outcome for a node |
| --- | --- |
| Profile-guided compilation, from the idle nodes' profiles | 5% worse, both idle and quick |
| Three lasting goroutines for jobs, so that no new stack has to grow | From 3% better to 5% worse in four windows |
| That, and never shrinking a stack | No change |
| The heap moved to huge pages once, from outside, before the measurement | 9% and 6% better |
| The same by the process itself, with `MADV_COLLAPSE` after each collection | 2% and 7% better, for up to 3 MB. Its supervisor was 18% worse and then 2% better. One call took 25 ms |

## What is left

- **The signer's second certificate stays.** A lock that is bound to a parent proves nothing unless that parent is final, and only the parent's certificate shows that to a signer whose node may lie.
- Linux wakes the writer of a local socket when the other end reads, since Go always asks to hear that a socket is writable. So a call to the signer can wake each process once in vain.
  A pair of pipes might save 2%, by estimate, but a supervisor must also serve older nodes.
- Half of a node's reads find nothing, since Go tries a socket before it waits. The block log is opened anew for each block, which takes seven system calls. Each is about 1% at most.
- Reaching 5 ms still needs fewer events in a block, such as an idle leader's beats or the second collector's certificates. Both bound how long a fault lasts.
