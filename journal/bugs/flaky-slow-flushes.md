# Tests that failed with slow flushes, or with a node that was a block behind

**Found by.** A model that repeated the tests on overloaded cores. Some runs used a build in which a node saves one block in three up to 600 ms late, and any write may wait 150 ms.
Unlike a [paused](../tests-under-delay.md#what-delays-found) node, such a node goes on answering from its old block.

In each case the test was wrong. Another model read the changes, and did not run them. It found them as strict, with two exceptions. Two tests no longer need the export itself to wait for closings.
And in a run of over 2 s, the test of order takes any one misplaced transaction for a scout.

| Test | Cause | Fix | Check |
| --- | --- | --- | --- |
| A dead consumer, and pruned first blocks | Each allowed 90 s for what takes over a hundred blocks | They allow 400 and 3,000 blocks, where 90 s held 450 and 9,000. A block must come every 90 s | With the signer's flushes 200 ms slower, the old tests failed 4 of 4 runs, and the new ones none |
| A halted consumer's trust, and a retired ledger across a restart | A payment raced a lease of 4 or 10 s | They pay again, but only if the refusal names a lease that ran out since the relay began | Not reproduced on purpose |
| The set-up `haltBetweenBlocks` | It started a validator to finish a locked block, and stopped it again as soon as it said "halted", a hundred times over | It waits until the lock is gone | With a lock arranged, the old one failed 3 of 5 runs. The new one passed 5 of 5, within 2.5 s |
| A page on a thin link, in TypeScript | By reading, the first answer was 600 ms late, so the client rightly asked more nodes | The copies are counted on a simulated clock. The page must still get through real sockets | It catches two planted bugs that ask too many nodes |
| A node that sends junk, in TypeScript | The client never asked that node for blocks | The first node that is asked sends the junk | Not reproduced on purpose |
| Two exports of a retired ledger | The end was not recorded yet | They wait for the end | Not reproduced on purpose |
| Everything moves in order | After 2 s the client sends one transaction ahead as a scout | One may be ahead for each full 2 s that have passed | With a delay of 1.9 s, the old test failed 7 of 8 runs and the new one none. A client that does not sort fails 8 of 8 |
| A lost signing key | `rotate-key` had its receipt from another node, and the validator's own still named the old key | It waits until that node has the block | Not reproduced on purpose |

## The export did not always wait

The two exports also showed a bug. `consumer export` waited for closings until 10 s after the time of the retirement's deadline. But the deadline has a height too, so a slow provider retires the ledger later than that.
The export then said at once that the state was not known to be final. `consumer launch --state` waited in the same way.

Both now count from the time of the provider's block at that height, if that is later. `TestAnExportWaitsForClosingsAfterASlowProviderRetiresTheLedger` failed before the change.
Always waiting 10 s would have been simpler, but it would delay every export of a ledger that nobody can close.

## What stays

- **Other waits for a retirement** still allow 90 s. The longest took 70 s, with the delays and slow flushes together.
- **Three tests of `client`** failed once each under the race detector, beside a compiler, and are unchanged: `TestAHaltIsNotReportedBeforeEveryNodeIsAsked`, `TestASendersOwnPauseCostsItNoConnection` and
  `TestAFollowerWaitsForTheOneNodeThatKeepsItsBlocks`. By reading, each needs a stall of a second or more.
- **The TypeScript test of stuck nodes** timed out once. It passed 24 repeats, and was not traced.

## The date

Many tests start their ledgers on 2027-01-15, which was still in the future. So the short tests of 51 packages ran with `time.Now` moved on by 30 days. Only four tests failed,
and they compare it with the times of files, which had not moved.
