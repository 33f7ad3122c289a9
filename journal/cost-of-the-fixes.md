# What the fixes of release 0.3.0 cost

Each bug's entry gives its own cost in availability and formats. This one times them together.

Several touch a payment's path: the API's writer and its errors, the client's count of an answer's values, the call for arguments behind a pointer, and the engine's checks for a freeze.
[The wait for attendance](waiting-for-attendance.md) touches the leader's timing, but only while a validator is behind on attendance, which no run here has.

## 150 validators on one machine

`scripts/one-machine.sh busy` sends 2,000 payments a second to one consumer. Release 0.2.0 (`c0049b7`) and `a0019ba` ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Every run saved all 78,000 payments at a block a second, and passed the audit.

| Run | Build | p50, ms | p99, ms | Longest gap, ms | A consumer's node, ms/s | A supervisor, ms/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 675 | 1,207 | 1,083 | 56.4 | 2.5 |
| 1 | Fixed | 619 | 1,119 | 1,019 | 46.9 | 2.3 |
| 2 | 0.2.0 | 607 | 1,103 | 1,035 | 43.8 | 1.4 |
| 2 | Fixed | 615 | 1,111 | 1,030 | 44.3 | 2.0 |
| 3 | 0.2.0 | 607 | 1,103 | 1,063 | 43.6 | 1.5 |
| 3 | Fixed | 603 | 1,103 | 1,028 | 44.2 | 1.8 |

Both first runs waited about 105 s of processor time for the machine's host, against 1 s in the others, so their lead means nothing. In the other two, p99 is the same within one step of the histogram.
A consumer's node takes about 1% more processor time, and a supervisor 0.3 to 0.6 ms/s more, since it now watches its keys, its profile and late consumers.

## After the later fixes

Later fixes touched a payment's path again: the fee's code, the event `tx:memo`, a sender that follows moves, and the proof that a node is current. The same run, with `6b90125`:

| Run | Build | p50, ms | p99, ms | Longest gap, ms | A consumer's node, ms/s | A supervisor, ms/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 703 | 1,239 | 1,107 | 60.9 | 2.4 |
| 1 | Fixed | 619 | 1,119 | 1,056 | 47.2 | 2.5 |
| 2 | 0.2.0 | 611 | 1,111 | 1,029 | 43.0 | 1.4 |
| 2 | Fixed | 603 | 1,095 | 1,037 | 43.3 | 2.3 |
| 3 | 0.2.0 | 611 | 1,103 | 1,068 | 44.8 | 1.7 |
| 3 | Fixed | 607 | 1,103 | 1,038 | 44.8 | 2.2 |

The first run of 0.2.0 waited 285 s of processor time for the host, against under 5 s in all others. Without it, p99 is the same, and the whole machine took 2% to 10% more processor time: 529 to 573 s against 520.
A supervisor holds 3 MB more, and a consumer's node 2 MB. [A builder's queries](bugs/recursive-query-kills-ledger.md) became about a hundred times slower.

## After the bounds on a stalled height

The gate now checks an envelope before it decodes, a validator counts the bytes that it keeps and receives, and clients verify a receipt after moving their checkpoint. The same run, with `40ac730`:

| Run | Build | p50, ms | p99, ms | Longest gap, ms | A consumer's node, ms/s | A supervisor, ms/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 623 | 1,119 | 1,022 | 48.2 | 1.7 |
| 1 | Fixed | 607 | 1,103 | 1,021 | 43.5 | 2.1 |
| 2 | 0.2.0 | 603 | 1,095 | 1,027 | 40.8 | 1.4 |
| 2 | Fixed | 611 | 1,111 | 1,131 | 43.7 | 2.3 |
| 3 | 0.2.0 | 611 | 1,111 | 1,038 | 44.1 | 1.4 |
| 3 | Fixed | 603 | 1,111 | 1,066 | 42.4 | 2.1 |

The whole machine took 530 to 541 s of processor time, against 483 to 610.
Three more pairs, with `b226d64` on a noisier host, gave a p99 of 1,103, 1,167 and 1,127 ms, against 1,119, 1,111 and 1,111. A consumer's node took 43 to 49 ms/s, against 42 to 48.
The two slower runs waited 74 and 28 s of processor time for the host, and those of 0.2.0 at most 23.
Three pairs with `9ec3925`, in which nodes also date blocks by their uptime and clients ask the provider about a takeover, gave 1,103 ms each time, against 1,111, 1,095 and 1,103. The whole machine took 525 to 541 s, against 505 to 589.
[With 1,950 nodes](bugs/restarts-collapse-1950-nodes.md), recovery from restarts is slower than it was.

Not timed: three regions, heavy transfers, whose packets are now trimmed, and queries, which now run on a goroutine of their own.
