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

Not timed: three regions, 1,950 nodes, heavy transfers, whose packets are now trimmed, and queries, which now run on a goroutine of their own.
