# A second reading of the fixes for liability, penalties and outages

The fixes of 0.2.0 were read by a model that had written none of them, with one question: what else can a stranger or a
small validator do, of the same kinds? Each finding below has a test that fails without its fix.

## What was read

Every caveat in `docs/promises.md`. Package `light`, and how the Go and TypeScript clients trust, link and settle. Every
operation of the provider and of the three applications, packets, evidence and the consumer's outbox. The raise of a
penalty, the state's limit and price, the move to rules version 2, the API's budget, and the commands that approve, vote,
verify a receipt or write a file. Not read: peers' messages, the explorer, the waiting room, and the TypeScript sender.

No way was found to make a client believe a set that is no longer liable, or to make a holder pay twice.

## What was found

| Fault | Fix |
| --- | --- |
| Every key rotation was vital, and each key is kept for ever. Anyone who had registered a validator could grow a full provider without end, at no price | Only a seated validator's first rotation since the horizon is vital |
| So was every withdrawal. One holding can have 511 of one unit each under way | Only a holding's first and its last are vital |
| A failed transaction of 16 KiB cost one fee, and every node keeps it. That filled disks at a sixteenth of the price of state | A transaction pays for each whole KiB of its own, even if it fails. That counts toward the price of what it adds |
| On a full ledger a borrower could not repay, if the interest had to open the treasury's account | Repaying, withdrawing and liquidating are vital |
| A ban excused every later report of downtime. With relays down, a validator could report a double-sign on a stake of 10, and pay nothing for an outage on 1,000,010 | The ban excuses only a slash that is no larger than its own |
| A launch that lapsed before the provider moved left no name, so a later launch under that name needed no `--id` | If the ids have a gap at the move, every launch needs it for as long as the lost one could have waited |
| Two queries that never return took every reader's worker, without a word | The node names the query in its log, status and metrics. It does not stop, or any caller could stop every validator |
| A validator without a seat went on from an expired checkpoint, though no quorum needs it | It stops, as a follower does |

The first two had one cause: "vital" belonged to an operation, though only some uses of it are. A second reserve for vital
operations was rejected, since whoever filled it would then keep holders from leaving. A handler now waives the exemption.

## Two tests that failed now and then

**A dead network seemed to have taken a payment.** The first guess was a race in the client's count of who may hold a
transaction. But six processes that ran the test at once also got a refusal, which only a live node gives. The system had
handed the dead node's port to another test's node. A test's port now stays reserved after its node is killed.
That left 4 failures in 4,200 runs: a node killed before its server's goroutine had started still took connections, so the
client was right to be unsure. The kill now closes the listener itself.

**Unread blocks held over 160 MiB,** in 2 runs of 8 on a busy machine. The first guess was that finished pages waited for the
budget without paying. Paying before the worker was released changed nothing, and was taken out. A heap profile showed
165 MiB of encoded answers with about 25 goroutines alive. That had two causes.

| MiB under that flood, on 32 busy cores | Collections stop the world, 12 runs | Collections run beside the flood, `GOGC=50`, 24 runs |
| --- | --- | --- |
| Before | 60 to 86 | 93 to 194 |
| Large answers kept out of Connect's pool | 46 to 57 | 71 to 173 |

Connect pools each answer's buffer, and a pool keeps one for each processor that no other can take. Connect now frames a
stand-in, and never sees a large answer's bytes. That leans on how it writes, so a test reads large answers in every protocol.

The larger part was the measure: a concurrent collection counts as live all that is allocated while it runs. The test now
measures with collections that stop the world, and its bound fell from 160 to 128 MiB. That garbage is still real memory.
Only `harbor-lab scenario hostile` bounds it, by the process's 300 MiB.

The test node also refused the follower of a failed transaction, which the engine saves as failed. Two tests rested on
that, and now expect what the engine does.

## Judged and left

- **A retired ledger's receipts stop verifying** once two thirds of the power has changed. The client refuses, and believes
  nothing false. The provider could keep the last header that it took, but that misses the last blocks, and a node serves no
  milestone under an old header, so a proof would walk the whole history.
- **A seated validator whose checkpoint and blocks have expired** only warns. Those who left can forge a history that looks
  just like a network that stood still, so no rule tells the two apart, and refusing would keep a real one from resuming.
- **Downtime is charged on the stake at its window's end,** so holders can leave in time. Leaving the set ends the window
  anyway, which is what the penalty is there to bring about. The promises now say so.
- **A transaction under a KiB pays only the fee.** The fee and `keep_blocks` are all that bound the disk that those take.

## Do the tests tell old from new?

The tests of the raise, the waits, leaving with 512 entries, the outbox's trifles and a full provider were run with their
ledgers held to the first rules. Thirteen were tried, and each failed. The others were not run against old code again.
Every case has a test or a step of the hostile scenario. The tests play only `idle-connections` of those steps, so the
figures for honest waits under a flood of forwards, and the 15 s for a long chain, are checked only when it is played by hand.
