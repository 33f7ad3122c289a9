# A sceptical reading of the code and its libraries

The code was read by a model that had written none of it, with two questions. Does Harbor assume
something of a library that the library does not promise? And where could a bug lose data, give a wrong
answer, let one party stop a ledger, or let one client or peer exhaust a node?

It covered `codec`, `chain`, `app`, `light`, `client`, and under `internal` the ledger, provider, consumer,
relay, server, node, pool, engine, catching up, shards, peers, state, snapshots, block store and first
states. The consensus rules and the signer were not part of it. It was a reading with a test for each
finding, not a proof, and no attack was run against a live network.

No early release, second or inexact slash, fork or forged answer was found. Most findings are ways to
take a shared resource for nothing.

## Found and fixed

| Finding | Fix | Test |
| --- | --- | --- |
| A handler could put a `View` of its own in its `Context`, and then write to any namespace, the consumer's validator set included, without a meter | A write or an event checks that the view is the run's own | `TestAHandlerThatReplacesItsViewCanWriteNothing` |
| A handler that recovered the meter's panic in the middle of a transfer succeeded, with the funds taken and not given | An overrun is remembered, and fails the transaction | `TestAHandlerThatRecoversFromTheMeterStillFails` |
| A handler that overwrote its `Context` failed the rest of the block's transactions | The whole context is restored | `TestAHandlerThatOverwritesItsContextHarmsNoOtherTransaction` |
| A value over its `max` tag, or with text that is not UTF-8, was stored and could never be read again | `Map.Set` checks the bounds | `TestAValueThatCouldNotBeReadBackIsNotStored` |
| `Send` reported a refusal although a silent node might hold the transaction, so a user could pay twice | That is `Undecided` | `TestRefusalIsNotFinalWhileASilentNodeMayHoldTheTransaction` |
| Transactions whose `after` never comes pay no fee and need no account, and could fill every pool and offer | Together they get half of either | `TestTransactionsThatWaitForAnotherLeaveHalfOf…` |
| Any peer could fill a leader's offer with transactions of unknown senders. In the test, 62 of 100 real ones got in | Only members offer, and offers are screened | `TestWhatNoBlockCouldHoldCrowdsOutNothing`, `TestOnlyAMemberOffersStraightToTheLeader` |
| Senders took turns only when a block was full by count or bytes, so one sender could use up its work with 150 transactions | They always take turns | `TestOneSendersCostlyTransactionsDoNotTakeAWholeBlock` |
| An account that could pay one fee kept any number of transactions pooled until they expired | They are dropped after 5 s | `TestTransactionsWhoseSenderCanPayNoMoreFeesLeaveThePool` |
| A pooled transaction from a follower kept its whole message, up to 24 MiB, in memory | It is copied | `TestAPooledTransactionDoesNotKeepTheMessageThatBroughtIt` |
| 64 strangers could each queue a costly message for the engine, ahead of every vote | They take turns | `TestStrangersAreHeardOneAtATimeAndHoldUpNoKnownPeer` |
| Checking a vote of 16 settings took 35 µs, under the hold on the engine and before any signature | 6 µs, on the same busy machine | `TestChangingASettingDoesNoWorkForTheOthers` |
| Every receipt waited for the hold on the engine | The head is published atomically | `TestTheHeadIsAnnouncedOnceStoredAndNeverWaitsForTheEngine` |
| Made-up ids that expired together were all searched before the next block's receipts: 12,245 in the test | The search gives way to a new block | `TestReceiptDoesNotWaitForACrowdOfExpiries` |
| Resending saved transactions read blocks and built result trees on any number of processors | Two at a time | `TestResentOldTransactionsAreLookedUpAFewAtATime` |
| An uploaded or downloaded state was built before its root was compared. Building a file of 3.6 MB allocated 38 MB, and a download may have 4 GiB | The root is computed from a stream, in under a quarter of that file's size | `TestCheckingAStateOfTinyEntriesTakesLessMemoryThanItsFile` |
| First states of lapsed launches stayed for over an hour, in which launches that outbid one another could fill a disk. Parts left by a crash stayed for good | Swept at each look at the provider, once 3 minutes old | `TestOnlyFirstStatesThatSomeLedgerNamesOutlastAFewMinutes` |
| Every 2,500 registrations added a page to the listing of every account's stake | Holdings with validators past the 1,024th are indexed | `TestRegistrationsByOthersDoNotLengthenTheListOfAnAccountsStake` |
| A real network's provider had no fee by default | It is 1 | `TestANetworkIsFoundedFromPublicRecordsWithRealSettings` |
| A rename was taken to be durable, so a power cut could take a first state or a genesis | The folder is flushed too | None: these files are on the real disk, which no test can cut off |

## The libraries

| Library | Assumption | Verdict |
| --- | --- | --- |
| curve25519-voi | Harbor's own batch equation accepts exactly what the single ZIP-215 check does | Holds. Both refuse an unreduced S, decode points by the same call, hash the bytes as sent and clear the cofactor. The comparison had only reached the method for small sums; `TestLargeBatchesAgreeWithTheSingleCheckOnOddPoints` now covers the other, and passes with `-tags purego` too |
| | Scalars from `SetBits` may be added and negated | Holds: both reduce |
| | ZIP-215 lets anyone sign for a key of small order | True, and validators' keys are checked against it. An account with such a key is anyone's |
| reedsolomon | `Split` leaves the body alone | It zeroes spare capacity, which Harbor clips first. Shards alias the body, which never changes. A dishonest leader's shards are caught by the body's hash |
| Connect | A nil compressor turns gzip off; the limit on reads is for each message | Both as documented. Uploads count their total themselves |
| net/http | A read deadline does not end a long poll over HTTP/1 | Holds, since the server clears it at the end of the body, and no call is a GET |
| renameio | A replaced file survives a crash | **Did not hold**: it flushes the file and not the folder |
| cobra | A mistyped verb under a noun is an error | Holds, by Harbor's own check; tried on the program. Flags that take `a=1,000` are arrays, not comma-separated slices |
| crypto/tls | Without an authority, each side still has a certificate and proves its key | Holds in both directions. The per-connection configuration is in force before the version is chosen |
| | A read may write | It does, to answer a key update. The socket locks for that, and its buffer bounds a flood of them |
| bech32 | Length, variant and padding are checked | The library refuses over 90 characters and stray padding, and Harbor the other variant |
| flock | `Close` releases the lock and leaves the file | Holds, so no two processes can lock different files of one name |
| prometheus | A collector that describes nothing may yield any metric | Holds, provided that no series repeats. The one variable label of that collector is a live consumer's name, which is unique |

## What held

- **Release.** The horizon is at most every secured consumer's acknowledgement and every unsettled
  penalty's P, and is an unbonding period old under both the old and the new setting. An acknowledgement is
  taken only with its whole outbox. What is paid left at or below the horizon, and what is liable left above it.
- **The slash.** One penalty answers an offence; a heavier proof replaces it only until it is fixed. Lots
  are followed through a redelegation and an unbonding, and the shares add up to the fraction exactly.
- **No panic at a block's start or end.** Names in reports are checked before they become keys, an update's
  lists fit their bounds at 256 validators and 32 ledgers, and a set's power cannot pass the supply.
- **Updates.** A packet must continue the applied log and end at its header's, and only a fresh one moves P.
- **Evidence that finds a block full stays pooled,** since the pool tests each piece against an empty block.
- **Proofs.** A pruned subtree, a withheld value or a skipped entry shows as not covered. A client proves
  an expiry from the results of every block that could hold the transaction.
- **The encoding** has one form for each value, and allocates only for lengths that its input could fill.

## Left alone

- A fee is the only price of state. Accounts, validators' records and used keys are never deleted, and a
  consumer's fee is 0 unless its launcher sets one.
- Up to 64 waiting launches can put 16 GiB of first states on each validator's disk, and a deposit is
  always returned.
- Honest transactions with `after` share their half of a pool with any flood of them.
- One message from a stranger, or one request, still holds the engine while it is screened: from
  timings of single operations, 40 to 70 ms for the costliest 2 MiB, and a stranger's may be eight times that.
- A slash charges one holder in one step. An offender who prepares 512 redelegations of 512 lots each
  gets 262,144 events in one block, which by arithmetic is near the 24 MiB of a peer message, past which
  nodes could run that block but not fetch it with its results.
- A checkpoint from a consumer's header is dated by that header, and not by its P. Ignoring such headers
  would expire the checkpoint of a client that only reads one quiet consumer. [Fixed since](liable-sets.md).
- Many slow readers can each hold a page of blocks in a node's memory for up to 50 s. Only the number of
  calls bounds that.
