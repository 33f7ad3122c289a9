# A payment to a ledger that halted and was retired got no outcome

**Closed:** [the provider records a ledger's end](../the-provider-records-the-end.md). With a third of the validators gone, a vote decides. The rest of this entry describes 0.3.0.

**Open where the ledger's last validators are gone or paid, and it has no successor.**

**Found by.** An independent tester (a model), in the area `known`. It was known from earlier reading.

**How it showed.** Relays were down from a halt until the retirement. A payment that was sent in between stayed `unknown` long after its expiry, with every node up.

**Cause.** A transaction is proven expired by a later block, and nothing proved which block was a retired ledger's last.

**Fix.** Two things now prove it, to the Go client, `harbor` and TypeScript. The node's own `GetTransaction` still says `unknown`.

- A successor's `handover_height`. What is absent up to it is `expired`, since any later block has no effect.
- A quorum of **closings**. A retired ledger's node signs the hash of its last block, which says that it has committed no next block and never will. Its status carries the signature.

A certificate of a next block and a quorum of closings share over a third of the power, so an honest validator would have to be in both. These checks keep that true:

| Risk | Check |
| --- | --- |
| The validator committed a block whose certificate only another holds | It does not close while its signer has a lock at the next height. That survives restarts and later rounds |
| It has lost its disk, and with it the lock | It does not close |
| It restarts, and signs before it hears of the retirement again | It first writes the file `closed` in its data folder, and a node that finds one signs nothing |
| Validators that have been paid lie for free | The closers must hold over a third of the checkpoint's power within every quorum of the old set. The Go client also accepts a quorum of a set that is still liable |

A validator that was restored from a backup cannot know what it signed, and counts as faulty here.

| Other way | Why not |
| --- | --- |
| The provider's tip counts as the last block | It may be below a saved payment, and `expired` would then invite a second one |
| One last hand-over after the retirement | It is the block that [spoils a takeover](retired-ledger-moves-under-takeover.md). A ledger that heard its notice cannot make one at all |
| Closings by over a third, as first weighed | They would share no honest validator with a certificate if some of them were faulty |
| Close only if no next block was even prepared | It needs no promise for the future, but the validators that kept going through a stall could never close |

**Tests.** `TestARetiredLedgersLastTransactionsGetAFinalStatusWithoutASuccessor`, which was expected to fail, `TestOnlyAValidatorThatCannotHaveCommittedALaterBlockClosesALedger`,
`TestANodeThatHasClosedItsLedgerSignsNothingAfterARestart`, `TestValidatorsWhoHaveBeenPaidCannotCloseALedger`, `TestATakeoverGivesARetiredLedgersLastTransactionsAFinalStatus` and web/client/test/ending.test.ts.

**What is left.** If a third of the last set is gone or locked, a certificate may exist that no reader sees, so `unknown` is the true answer. If the set has since been replaced and paid, or the nodes have stopped, its closings
count no more or cannot be had. The provider would have to store them in time, which was not built. `TestAFinalStatusOutlastsTheValidatorsWhoClosedTheLedger` is expected to fail. Anyone can launch a successor, which decides both cases.

No change to a reader can mend either case:

- With a third gone or locked, take two histories. In one the absent validators and a faulty few certified a next block with the payment, and in the other they did not. The nodes that remain hold the same in both, so `expired` would be false in one.
- A client that counted the closings of paid validators was tried. The expected failure passed, and `TestValidatorsWhoHaveBeenPaidCannotCloseALedger` failed: the two tests show a reader the same signatures.
  A closing has no provable date, so a true one looks like one that was made for free, at an earlier block, after the payment of the stake.

Only a record on the provider could date them. It takes a new operation, a duty for the relay and a proof in both clients, and it remains untried.

**Cost.** One field in the status, and one empty file. Settling an open transaction on a retired ledger asks every node, for up to 3 s if one is frozen. No block or rule changes.
