# Reads yield to blocks

## The problem

A node gave its callers half of its threads. But a container's limit or another tenant can leave a process far less processor than it has threads. That share then never binds.
Go has no priorities, so every vote waited behind all the calls that were ready to run. With 1,200 readers at each node, a ledger fell to 0.65 blocks a second.

## The options

| Option | Verdict |
| --- | --- |
| Read the container's limit | It misses other tenants and slow cores |
| Shrink the callers' share when the scheduler is late | It needs a target, a floor and a rate, and would slow callers on a host that is busy with other work |
| Hold calls while a block's job runs | The votes are handled between jobs |
| Let calls start one at a time, each after `runtime.Gosched` | Chosen. It has no constant, and wastes nothing while a thread is idle |

Only the last was built. It is one method, on the queue that already shares workers fairly among hosts.

## Results

These are single runs of 20 to 25 s, side by side on separate cores of one AMD EPYC.

| `scripts/overload.sh reads`: 7 validators on 0.3 cores each, 2,000 tx/s | Blocks a second | p99, ms | Reads a second |
| --- | --- | --- | --- |
| No reads | 1.00 | 1,231 | |
| 200 readers a node, release 0.3.0 | 1.00 | 1,775 | 6,313 |
| 200, without yielding | 1.00 | 2,095 | 5,802 |
| 200, with it | 1.00 | 1,327 | 5,319 |
| 1,200, without yielding | 0.65 | 18,047 | 4,530 |
| 1,200, with it | 1.00 | 1,471 | 3,846 |

Refusing a flood is callers' work too. A trace of full machines showed the leader proposing 400 to 800 ms late, and a profile showed a fifth of all time in the API.

| `scripts/overload.sh machines`: tx/s at blocks a second | A quiet host | A host that lost much processor time |
| --- | --- | --- |
| Release 0.3.0, two runs | 1,113 at 0.80, and 2,145 at 0.76 | 750 at 0.56, and 1,187 at 0.64 |
| Without yielding | 2,237 at 0.96 | 1,147 at 0.76 |
| With it | 2,660 at 1.00 | 1,359 at 0.92 |

## Limits

It orders the work within one process. Readers of one ledger still compete with another ledger's node, within the cap of two cores for each node's callers.
