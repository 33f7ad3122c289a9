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

## Since `503366e`

A model that wrote none of the changes read them up to `02da08c`, and planted 16 bugs in the code under them. Three survived, and are now caught.

| Test | Verdict | Now |
| --- | --- | --- |
| `burst.Copies`, which `evidence-flood` uses | **Weakened.** It was meant to excuse evidence that a consumer finds too old, and excused any refusal. A consumer that refused all evidence passed | Only that refusal is excused, and such a consumer fails |
| `TestOnlyAsMuchOfABacklogIsSentAsBlocksCanTake`, replaced by `TestABacklogIsSentByANodesShareAndByWhatBlocksTake` | **Weakened.** The old test tried two amounts of spare room, and the new one only one. A backlog that ignores the leader's room passed the tests of `flow`, the engine and the fast paths | It tries both amounts again |
| The lesson `2-skipping` | As strict: the old wait of 1,050 ms is still demanded, where skips add up quickly. But its slow skips take exactly the 3 s that they may count for, so no test showed that bound | A case with longer skips shows it |
| The planted bug "no allowance for forwards" | As strict. The new text lifts the backlog's limit as well, which makes a grosser bug, but the old one is still caught by the same test | |
| `TestLatePartsHalveAnOfferWhichThenGrowsBack` | One assertion was dropped with its rule and came back with it. The test of the rule in between went with that rule | |
| `TestOneWhoKeepsSilentThroughASkipIsQuietUntilItSpeaks` | It asserts the same. The new rule needs half of the power heard, so a third peer speaks and then leaves | |
| `TestABacklogIsSentOnceAHeightHoweverManyRoundsThatTakes`, and the tests of patience | New. They catch a backlog that is counted for each leader or reset by a skip, skips that are not timed, and an outage that counts as slowness | |
| The two tests of where a lock and a round's opening go | They follow changed rules: a lock goes to nine peers, and a repeated skip is answered only if it asks. Tests among 40 validators catch a lock that misses the next leader or the eight, a repeat that does not ask, and a question that is dropped | |
| `TestWithoutCollectorsOneWhoHasNotPreparedGetsTheCommitCertificateFromTheLeader` | It loses one more kind of message, so that its validator still cannot prepare. It asserts the same | |
| The TypeScript test of a false successor | It moved its lie into a helper. All nodes still lie, and it demands the same error | |

No test changed when the roll call of a stalled ledger was removed, and none noticed. The tests of who is down have at most 40 validators, and
[the loss shows among 150](independent-check.md#power-cuts-and-exact-downtime).

### Blocks of several parts

After `697c1c5`, none of the 16 seeds of `TestEveryPromiseHoldsOnAFixedSetOfSeeds` reached a block of several parts. That demand moved to the three heavy seeds of
`TestEveryPromiseHoldsWithLargeBlocks`. A model that made neither change found the old test wrong, and the new one as strict.

The old test depended on luck. None of its seeds has a heavy load, and only one such seed in five gets there. So about one change in 50 that reshuffles the runs would fail it.

| | `02da08c` | `4ea10b6` |
| --- | --- | --- |
| Seeds that get there, of the first 115 without a heavy load | 24 | 25 |
| Seeds that get there, of the first 120 with one | 104 | 103 |
| Times that the test's own seeds get there | 9 | 38 |
| Planted: a leader sends no transaction before its block is due | Caught | Caught |
| Planted: the counter never counts | Caught | Caught |
| Planted: early transactions leave only with the opening | Missed | Missed, but the tests of `lead` catch it |

`1cb0c34` first demanded it of each heavy seed, and seed 28 does not get there. So the test adds up the three.

The engine's three new tests in `697c1c5` each fail without that commit's cures.

### The judgement of downtime

[The check of release 0.2.0](independent-check.md#where-this-check-was-wrong) first allowed only the planned jailing, and then that of any validator
which it had killed or silenced. That easing was right, since the promise is about attendance and not about what a test meant. Its
code is not kept, and as described it is still looser than the promise in three ways:

- A kill excuses a validator whether or not it fell within the reported window.
- It recounts attendance, but not whether the leaders that left the validator out hold over a third of the power. The audit does.
- It recounts only the windows that were reported, as the audit does. A missing report shows only for the one planned absence.

[The check with power cuts](independent-check.md#power-cuts-and-exact-downtime) closes all three.

## A chain that goes again on a busy machine

`TestChainSentDuringAnOutageArrivesHeadFirst` failed once under the race detector, and in 17 of 30 runs when ten shared two cores. Each time the node had been silent for so long that the client opened a new stream,
and sent the chain again from its head, as it should. So the test asserted on speed. It now demands that first arrivals are in order, and allows one copy for each new stream. With no new stream that is the old demand. It passed 30 of 30 such runs.

An independent reader (a model) found that too loose: any request counted as a stream, and a resend's order was unchecked. The test now reads each stream's own requests, which must be the chain
from its head, in order and without a copy. It passed 60 of 60 such runs, with `-short` as in `make race`. Of the 30 that counted streams, 4 had a resend. A needless new stream still passes, since only a clock could tell.

## Three tests of bugs in the stake's rules and the audit

Each was expected to fail, and changed as its bug was fixed.

- `TestAWindowThatFollowsAnotherHasOneOpening` asked the model for one opening without giving it witnesses, which nothing could answer. It now asks the audit, and compares with the real rule.
- `TestAConsumerKeepsAReserveForALedgerThatLaunchedBeforeVersion4` flooded in the block after the move. It now waits for [the provider's reminder](bugs/reserves-miss-old-launches.md), and its consumer moves later than the provider.
- `TestNoReportThatABanHasExcusedIsForgotten` gained a case of 1,011 reports, which come in several packets. Its earlier reports no longer differ in stake.

## A note that may be a currency

`TestANoteThatMayBeTheRestOfItsAmountIsRefused` demanded that `alice,12,50 days` pays 12. That demand was [the bug](bugs/batch-currency-word-pays-other-number.md), since any word can be a ledger's currency.
The row must now be refused. Two cases that must pass have its place: the same row with a quoted amount, and a note of several words.

## A ledger's end in TypeScript, after a rotation

A test of `ending.test.ts` failed once when it began 60 s late. It reads a halted ledger's last block after its validators have changed their keys, and the old keys were liable for only the two minutes of a devnet.
So the file seems to have asserted on speed; that was read, not traced. Its devnet now unbonds in an hour. No test of the file waits for a release, and none changed.

## A port where a closed connection lingers

`TestARestartWaitsOnlyForThePortsOfItsLedgers` failed once in its set-up, just after other tests had run networks. It dials from two ports of a random block, which a connection in `TIME_WAIT` prevents.
With 5,000 such ports it failed 6 times of 30. It now takes another block in that case, and passed 60 times of 60. Its assertions are the same.

## The rows of a slash in the explorer

"The rows of a slash add up to the loss" summed every amount in the slash's block. It failed once with 50,501 for 50,500, when a fee of 1 from an earlier test reached the provider in that block. The page was right.
The sum now leaves out rows of a transfer's arrival, and still takes every other.

## Tests that ran into injected delays

[Delays](tests-under-delay.md#what-delays-found) changed these three, and a reader who had not written the changes (a model) compared them with the old tests. A second one read the final versions, and did not run them.

| Test | Change | Why nothing was lost |
| --- | --- | --- |
| The two exams of `cmd/harbor-lab` | They start 10 s after the order, not 5 s | That time passes before the first phase. The load, the faults and every count are the same |
| A dead consumer | The validator offends again if its two votes may have come too late | Votes that surely came in time must still be recorded, and the slash must still be 5%, once. The first version could repeat for ever on a slow machine, so a recorded offence now ends the repeats too |

Two older changes were questioned, and both follow a decision about the product:

- The test of a lost signing key no longer sees `rotate-key` refuse, because the command now allows the harmless case.
  `TestALostKeyIsNotReplacedWhileALedgerWaitsForIt` demands the refusal in both harmful ones.
- `TestAQuorumThatLosesItsRecordsWhileNoVoteGetsThroughWaitsForAnOperator` demands a wait that was once listed as a bug. [No rule can end that wait safely](bugs/new-disks-in-a-halt-with-votes.md#why-no-rule-mends-it),
  and the known issues list it as a limit. The part that could be mended has its own test, which demands that the validators recover. The case that the proof misses has since been reopened.

## A refusal that comes late

Three tests of `client` demanded a refusal from `Send`, which holds only if no node is 200 ms late. They now send again, up to ten times, if the call was undecided and took at least that long.
An undecided call that was quicker still fails, and so does a client that never reports the refusal. Each assertion on the refusal is the same.

## A planted bug that only luck had caught

The bug "attendance is the parent's" checks a turn's attendance against the wrong set. Only random seeds had caught it, and after some changes to the timing of quick blocks none did.
`TestAQuickLedgerEndsTheFirstTurnOfANewSetInItsFirstRound` now plays that case on purpose: a validator leaves, and the new set's first block is a quick one. It fails with the bug. No other test changed.

## Short deadlines in TypeScript

"Calls with short deadlines are served while the provider is frozen" gave each call 100 ms, so that no proof of standing could fit. But the rest of the call had to fit too, and that was an assertion on speed.
In six full runs it took 2 to 62 s, and failed at its limit of 60. The test now holds each proof back until the call that asked for it has given up, and the deadline doubles from 100 ms to 2 s.
So no proof fits on any machine, which the old test only assumed. It takes 2 s.

In the same run the test of a page on a thin link took 23 s and not 7, and the client asked for too many copies. That test is unchanged. The full checks now run the TypeScript tests before the Go tests that start devnets.

An independent reader (a model) found the new test of short deadlines stricter on its point, and looser on another: a client that waited under 2 s for the frozen provider in every call would now pass.
That gap was closed later, as the next section says. A client that keeps and shares no proof was planted, and the test caught it.

## Six tests made strict again

Independent readers (models) judged these weaker than they had been.

| Test | What had slipped | Now |
| --- | --- | --- |
| `TestAnOverloadedLedgerSavesWhatItsNodesAccept` | Once full, the ledger refused all its lives of 10 s, so the second half tested nothing | Each case also runs with lives of 15 to 60 s, until ten have been accepted in that half. None may expire. The two tests of a cut also demand that some are accepted |
| The scenarios' wait for nodes to be at work | Any retired ledger was excused, even one that was retired wrongly | Only those that the scenario voted to retire |
| The rollback of a disk | Any missing folder made it a wipe, without a word | That is an error, unless the node is down and has never crashed, or waits for its first start |
| `TestASlowQueryDoesNotHoldUpAnotherOfTheApplication` | The spare worker answered, so the cap on one query's workers went untested | Its quick query has never been timed, and so cannot have the spare worker |
| `TestEverythingMovesInOrderFromANodeThatFailsAfterTakingIt` | One transaction for each 2 s could be out of order, as a scout might be | The test holds scouts back, and demands the exact order again |
| Short deadlines in TypeScript | The deadline grew to 2 s | It is 100 ms again, not counting the time in which a running node is being asked |

The first row's new cases first demanded a late acceptance in each of two seeds. On 1 Mbit/s the flood won every race for room in one of them. Twelve seeds then gave only 6 of the ten.
There the ledger saves about a tenth of the flood, but took under 1 in 100 of that user's single tries. Nothing promises room, so the sample stayed at ten, and the user now tries every 110 ms instead of every 500.

## Since `5e968cc`

A model that wrote none of these changes compared each with what it replaced.

| Test | Verdict | Now |
| --- | --- | --- |
| `TestPaymentIsSavedOnceWhateverTheEntryNodeDoes`, moved into the table of faulty nodes | **Weakened.** The errand first asks for a fee, which moves on from a dead or frozen node, so the send never met one. The proven balance was read from another node, and the patience grew from 10 s to 30 s | The Go client sends at the faulty node, reads a proven balance among the same nodes, and has its default patience |
| `TestNoEventCanBeLeftOutOrForged`, moved there too | It has the same six lies and the same verdict, but had the longer patience | The default patience |
| `TestAHomeThatAllowsAnotherFeeLearnsThatTheRowIsPaid` | It follows a fix, after which the second home finishes. **But** it excused a refusal whenever that home had signed nothing, whether or not a window had ended | A refusal needs the end of a window, and a finish leaves no row unpaid. `TestTwoHomesPayEachRowOnce` demands the same |
| The retries of `rehearse_test.go` | **Weakened.** 30 trials became any number within three minutes, so a loop that was refused only after its minute of overtime would pass | 30 trials, not counting questions about a child in overtime. `TestARunawayIsRefusedOnceItsSendersWaitIsOver` demands the refusal after 3 s |
| `TestAStoreOpensHoweverManyFilesItHasSetAside` | Stricter: 12 files for 9, and it checks the blocks and the files | |
| The audit's `excused_test.go` | A set-up moved into a helper, with the same steps and assertions | |
| [The mesh's harness](bugs/flaky-mesh-harness.md) | As strict | |
| The promise about a late block that hides a takeover | Stronger, since it now excepts only a slow clock. Both clients check the lease by their clock, and a ledger is retired a `maturity_period` after its lease at the earliest | |
| `TestBidsThatWaitForTheirSendersFundsLeashOthersOnlyBriefly` | It now loses forwards to keep its bids waiting, and asserts the same. It fails if a waiting bid counts as waste in every block, which was planted | |
| `TestAFileWhoseRowsWereAllRefusedMayChangeOnceTheyHaveExpired` | Its first run no longer goes through the command. `TestOfRunsOfOneFileThatStartTogetherOnlyOneSends` still demands the command's refusal and its marker | |
| `TestARowIsNotPaidByAReplacedBlockThatHasBeenPruned` | Five cases for one, but beneath `Settle`. Two other tests demand that `Settle` makes that check | |
| `TestValidatorsGetNewDisksInTurnWhileOnlyVotesAreLost` | A demand for a wait became an expected failure. It still fails if any of the three signs | |

### A series that was saved before it was cancelled

`TestACancelledSeriesHandsBackWhatItSigned` cancels at the first node's first answer. If that node was 500 ms late, the other rightly saved the whole series, so the test asserted on speed.
It now sends the series to the first node alone, and asserts the same. With one call in eight delayed by about a second, it failed 9 runs of 40 before, and none of 40 since.
Those delays failed one other test of `client`, `cli` and `payouts`, by [a bug in the command](bugs/sign-only-proposal-gives-up-early.md).
