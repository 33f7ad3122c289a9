# An independent check of the promises

The audit and the Go client were written with the ledgers, and share their reading of the design. A
mistake in that reading would pass all of them. So `internal/lab/witness` was written from the manual, the schema
and answers on the wire, without reading the audit, the load, the client, `light`, or the provider's and
consumers' rules. From the product it imports `chain` and `codec`, for the formats and to sign. It hashes
headers, checks certificates with `crypto/ed25519`, and builds the results tree (top down, where the
product builds it bottom up) by itself. It has its own copy of the operations' arguments.

Recording and judging are apart. The clients judge nothing and write down every call, so a record can be
checked again after a check is corrected, and the same clients serve on machines that someone else breaks.

## Each promise, and how it is checked

"The history" is every block of a ledger, as one node hands it over once the faults have ended.

| Promise | Check | Found |
| --- | --- | --- |
| No two blocks at a height | The history is one hash chain from the genesis. Every header in any answer or packet is in it, and none is from the future | Held |
| Final means a quorum | Every signature of every certificate seen, against the set that the header names | Held |
| Saved survives any crash | Each receipt's proof leads to its header, and its result is at that place in the history. In the end every node hands over every result, wiped ones too | Held |
| A resend is harmless | No id is in the history twice, or outside its lifetime. No copy with a bad signature is | Held |
| `after` | No success before that of the transaction named | Held |
| `succeeded`, `failed` and `expired` are true | Each is what the history says, so nothing is saved after `expired`. None is called expired before a block could be past its expiry | Held |
| They are final | A node that kept its disk never gives another status later, nor a lower height once it says that it has caught up | **Broken**, then fixed: see below |
| No older answer than asked for | Each answer's height against `min_height`, and its time against that block's | Held |
| Operations succeed or fail together, and a failure takes only the fee | The witness's accounts start empty. It works out from each signed payment or item operation whether it had to fail and what it moves. Each receipt, balance and owner must agree | Held |
| Events come exactly once across nodes | Each message holds just the account's events between two cursors, while the reader changes node at every call | Held |
| Power equals stake | A book of stake, from the signed operations, gives each of the provider's sets and each answer about stake | Held |
| Updates in order, none skipped | Each packet's entries chain from the consumer's place in the log. P is the newest fresh packet, and the signers are the provider's set after P | Held |
| A halt rather than stale power | Past the lease, only hand-overs. No block holds a transaction that was first sent after its lease, by the witness's own clock | Held |
| Acknowledgements wait | `maturity_period`, in time and in blocks, since the first block signed by that P | Held |
| No early release | From block times and the consumers' certified headers in the provider's blocks, the witness works out what may leave. The horizon and each holder's payouts stay within it, and nothing below the horizon stays unpaid | Held |
| One exact slash and ban | The ban is in the block of the first proof. One slash follows five blocks later, on the largest stake proved, with each holder's share exact and all of it burned, through a restart of the provider and repeated evidence | Held |
| A node may start from any disk | No evidence against any validator but the one made to double-sign, after wipes, rollbacks and power cuts | Held |
| A fault costs only time | Within a minute of the last fault every node saves a payment, and every transaction has a final status. No log shows a panic | Held |

Each check can fail: the tests take a real record, break one promise in it, in 61 ways, and expect the
matching complaint.

## The runs

Each deals these in the seed's order: one validator killed, or paused; all paused; all killed, three times
in a row; the provider killed past the lease; all relays cut past the lease; one consumer's cut until it
holds withdrawals; one validator cut off; two halves; a wipe; a rollback; the whole devnet stopped and
started; and a double-sign on three consumers with the relays cut. In the middle of each outage one more
validator crashes. There is one standby, whom stake moves in and out of the set.

| `harbor-lab witness` | Calls | Blocks | Transactions | Receipts | Result |
| --- | --- | --- | --- | --- | --- |
| `-seed 1` | 81,240 | 794 | 167,390 | 32,931 | Passed, after the two corrections below |
| `-seed 2` | 75,881 | 843 | 163,709 | 32,851 | Passed, after the first of them |
| `-seed 3` | 84,201 | 872 | 184,094 | 34,257 | Passed |
| `-seed 4 -validators 4 -rate 1000` | 93,878 | 900 | 1,000,058 | 32,986 | Passed |
| `-seed 5 -validators 7 -duration 11m` | 267,621 | 2,333 | 564,178 | 109,379 | A status went back 3 times |
| `-seed 6 -validators 4 -duration 11m` | 265,437 | 2,448 | 564,214 | 107,546 | A status went back twice |
| `-seed 6 -validators 4 -duration 4m30s`, on the same programs | 124,025 | 1,030 | 229,340 | 52,197 | A status went back 8 times |
| The same, after the fix | 124,269 | 1,022 | 229,996 | 52,498 | Passed |
| `-seed 5 -validators 7 -duration 4m30s`, after the fix | 130,936 | 1,039 | 233,481 | 51,152 | Passed |

Seed 8 passed too, at `31294f9`. At `63df1c7`, after the last change to the product, so did seeds 4107277882 and
3567191045, the second with `-rate 1500` and 1.3 million transactions. All of these ran on one machine. At `a7e91fb` the witness also recorded four validators on separate machines for 85 s,
under 300 tx/s on each of four ledgers. One machine lost power with its unflushed writes, then all four at once; they were
split two and two; one clock jumped 20 s ahead and back; one lost its whole home; and all lost power again. All 16
checks held over 27,362 calls and 12,430 receipts, and the audit found all 96,000 of the load's receipts. That run was too
short for a withdrawal, and had no double-sign.

## What it found

**`expired` went back to `unknown` after a restart.** A node served its API while it replayed its log from
the last snapshot, and judged expiry by the time of the block that the replay had reached. One said
`expired` at height 476, was killed, and two seconds later said `unknown`, with its replay at about 432.
Nobody pays twice for that, but the manual calls the status final. Only the long runs met it, so a short run
that passed would have proved nothing about a fix. The witness therefore got a client that keeps asking a node
about a transaction that it has just called expired; the last three runs have it. With that, the old programs
failed 8 times in one short run. The node now judges expiry by its newest stored block (901b9dd), and the same
schedule passed.

## Where the witness itself was wrong

- It took the subject of a `charged_exit` event for a validator's name. It is `validator/height`, which
  the manual did not say. The book then missed what a slash took from withdrawals, and reported 94 false
  answers about stake. With the height, the check of payouts became exact for slashed holders too.
- It required that a node's height never falls. A node that replays its log shows a lower one, and says that
  it has not caught up. Only an answer to `min_height` is promised not to be older, so this asked for more
  than the manual gives. Such heights are now counted apart, and a caught-up node must be back at its highest.
  It was the same replay that made `expired` go back, so the first complaint had been a hint.

## Where the overload scenario was wrong

It compared a node's peak memory in the second and last thirds of two minutes, and allowed 25% more. It failed now and then, on
old code and new. We blamed the two minutes' record of ids, and made the run three times as long. A check by a model that had not
made that change showed that the ids are only a third of the warm-up, which takes nearer four minutes, and that the longer test was
the weaker. Leaks were planted to tell:

| Runs that failed | Clean | 128 bytes leak with each transaction | Ids are never forgotten |
| --- | --- | --- | --- |
| 2 minutes, 25% | 4 of 9 | 3 of 3 | 2 of 3 |
| 6 minutes, 25% (`3c22c58`) | 0 of 6 | 0 of 3 | 0 of 2 |
| **6 minutes, 15%, and 13% on the mean heap** | 0 of 11 | 7 of 7 | 7 of 7 |

The heap does the work: clean runs rose by 9% at most, and leaking ones by 17% at least. It is averaged over the nodes, so a leak on
just one of them must be four times as large to show.

## Tried by hand

Every command and JSON field that scripts rely on was tried as a new user would, with negative, overflowing
and fractional amounts, wrong checksums, altered receipts and evidence, other ledgers' transactions, and
oversized and malformed requests. Each got a quick refusal that named the cause. A consumer was cut off until
it was retired: the withdrawal that it held was paid in that block, before the `latest` shown. A validator
killed on one consumer was banned for downtime, and slashed by 0.01% five blocks later. These tripped. Since then
`tx show` looks on the other ledgers before it says `expired`, the third and the last are refused, and the client and the
commands name a retirement at once. Its `unknown` stays, since no certificate says which block was a ledger's last:

| What | Why it matters |
| --- | --- |
| A consumer that was halted when it was retired refuses payments with "it resumes by itself", and a transaction that expires after its last block stays `unknown` for ever | The manual says not to sign afresh while a status is `unknown` |
| `tx show` with the wrong `--ledger` calls a saved payment `expired`, since an id does not name its ledger | The manual says that it is then safe to sign afresh |
| A noun without a verb prints its help on standard output and exits 0, even with `--json` | A script gets no JSON and no failure |
| A withdrawal's `latest` is about a tenth later than the bound in the manual | It errs on the safe side |
| The query `balance` without an account answers 0 | A mistake looks like an answer |

## What it does not check

- An answer to `Submit` does not say whether its node has caught up. A height that falls there fails if the node
  took a transaction that its blocks lack, or refused one by its state. Otherwise it may be a replay, and is only counted.
- A kill keeps the page cache, so the local runs do not test flushing. That takes machines that lose power,
  or the simulator.
- No validator lies, apart from the one double-sign, and all clocks agree.
- It does not check proofs of state, loans, launches, votes or key rotation. Retirement and downtime were
  tried only once, by hand.
- It does not time the way from an offence to the provider's block: it requires only that the evidence
  arrives, and counts blocks from there.
- It takes a standby's founding stake from the first answer that names it, and the places that a slash was
  taken from out of the events. It checks their sums, and that each names a real validator or withdrawal.

## The new engine, transfers and rewards

A model that wrote none of the code checked `93ce8be` on real node processes, on one busy machine. It ran the witness
again at `8de60aa`, after one more change to consensus. No run failed, and none was repeated.

| Promise | Looked at | Found |
| --- | --- | --- |
| 1. One block at each height, and saved stays saved | 215,243 receipts in the witness's runs | Held |
| 2. Updates in order, or a halt | 2,946 updates, and 42 hand-overs past a lease | Held |
| 3. No early release | 10,314 payouts | Held |
| 4. One exact slash and ban | 6 double-signers, with 25 proofs | Held. Downtime was not checked |
| 5. A transfer is delivered once, in order, or returned once | 1,290 recorded transfers, and the events of all 30,954 that left | Held |
| 6. Each asset is conserved | 96 balances, 4 supplies, and the provider's books against what each ledger holds | Held |
| 7. Every fee goes to the stakers, once and by stake | 2,193,506 in fees, 975 stakers, 52 claims | Held |

Each run of the witness dealt all 13 kinds of fault and passed all 16 checks. Its tests still catch the 61 doctored records.

| Commit | `harbor-lab witness` | Calls | Blocks | Transactions | Receipts |
| --- | --- | --- | --- | --- | --- |
| `93ce8be` | `--seed 3199640` | 97,504 | 919 | 171,808 | 35,207 |
| `93ce8be` | `--seed 4507256` | 93,724 | 773 | 165,948 | 34,530 |
| `93ce8be` | `--seed 7891714` | 92,171 | 870 | 167,679 | 34,662 |
| `8de60aa` | `--seed 4326318 --validators 4` | 91,043 | 782 | 166,868 | 38,228 |
| `8de60aa` | `--seed 9690268` | 90,119 | 766 | 164,818 | 35,873 |
| `8de60aa` | `--seed 7050674 --validators 7` | 93,292 | 796 | 167,155 | 36,743 |

The witness knows nothing of transfers or rewards, so a throw-away script checked 5 to 7 through the commands alone, at
`93ce8be`. Four validators ran four ledgers with a fee of 7, under `harbor-lab load --rate 200 --transfers 10%`, for 190 s
and then 200 s. One validator and then all were killed, paused and restarted. The provider and a consumer were each killed
whole, the validators were split in halves, one was wiped and one rolled back, and Quill's relays were cut until it halted.

- **Transfers.** Each had its own amount, and about three in ten were sent twice. 1,109 were delivered, 113 to a ledger that
  does not exist were returned, 49 failed for lack of funds, and 19 expired. Every receipt stood, and every balance was what
  the record gave.
- **Fees.** In each asset, fees charged equalled fees shared, and also claims plus the pool. The script worked out each
  staker's earnings from each block's stake and shared fees. Claimed plus unclaimed was always that, rounded down.
- **The audit** found no violation in 2,775 blocks and 312,000 receipts.
- **The script** first reported changed receipts, because it looked for their fields at the top of `tx show`'s answer, and
  not under `receipt`. Corrected, it judged the same record. It does complain of a record with one amount off by one and one
  transfer left out.

These runs did not check downtime, retirement and takeover, full queues, a change of commission, rewards across a slash, how
soon fees are shared, a checkpoint's expiry, the loss of unflushed writes, or the full size.

After [the last change to the engine](overfull-machine.md), two fresh seeds of the witness were run for 130 s each, and one of `chaos` for 90 s. All passed, with
128,652 receipts, 3,085 payouts, one slash and 7,079 transfers. They reached no returned transfer and no sharing of fees.
