# Pages of the manual that disagreed

Models that listed the manual's promises found some thirty places where two pages differed, or left a question open. Each was checked against the code by reading, and none by a new run.

**The rule.** The stronger statement stands wherever the system keeps it. Where it does not, the summary now names the exception, since a reader stops at the summary.

| Question | Settled as | Why |
| --- | --- | --- |
| A query's budget in a module | Both figures stand | A query gets four times the fuel for each unit of work, which no page said |
| When to sign afresh | Also after `undone` and `void` | Both clients prove those |
| Whether every command verifies | Not a status, a preview, or another program's query | Nothing in a block proves the first two, and the command lacks the code for the third |
| Events with no cursor, at old nodes, or on a halted ledger | The stronger statement | Code was changed: see [predecessors](bugs/until-skips-predecessor.md), [old nodes](bugs/liars-pose-as-old-nodes.md) and [halts](bugs/halt-without-provider-answers-nothing.md) |
| Funds for an account without a key | Refused, unless `OnArrival` passes them on | Each page had half of it |
| Whether `succeeded` is final | Unless operators give up the block | A block that nobody holds cannot be kept |
| Old data, and punishment | The README names the rolled-back record, and that somebody must see both votes | Neither can be promised without |
| Progress with a restored validator | It does not count as up until it is answered | Otherwise restored validators could vouch for each other |
| A client that fills a disk | A vulnerability, except for valid transactions within the stated sizes | Those must be saved |
| Time to leave a retiring ledger | At most `trust_period` | Its lease may end sooner |
| A forced takeover and transfers | None is paid twice | The provider refuses a state that lacks what it has read |
| Disk for 13 pruned ledgers | 30 to 180 GB, by the set | 100 GB held only for uneven stake |
| Failover | The shift moves after about a second, and the host votes within 5 s | They are two moments |
| Who resumes after a standstill | Everyone consents, and over two thirds is enough for blocks | |

The rest were gaps of wording: a commission's first rise, a transaction's longest life, a proposal's end, dry runs, forgotten returns, snapshots of large states, the window's least size, and the numbers of the quick rules.

**What still promises less than the brief** is in [Promises](../docs/promises.md) and [Known issues](../docs/known-issues.md), and was not changed here.
