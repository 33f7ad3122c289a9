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

## Release 0.2.0

The witness is older than most of this release. So a model that wrote none of its code listed the promises from the manual, and
wrote a second recorder and judge in Python, which are not in the repository. They sign their own transactions and votes, speak
plain JSON to every node, and run `harbor` as a user would. Every block is copied as it is made, and the judge works from that record
alone. It checks no certificates or proofs, which the witness does.

### The plays

Each has a network of real processes, in a network namespace of its own. All but `links` deal random kills, pauses, partitions, relay
cuts, wipes and rollbacks. Throughout, twelve accounts pay, transfer, sponsor, move stake and claim, with a fee and with lives as short as 0.2 s.

| Play | Validators | Trouble |
| --- | --- | --- |
| `links` | 7 | nftables drops packets on single links: both ways, one way, only those with data, all but a bridge, or a tenth of all. Two validators shun a third for three downtime windows. Then one is really absent, is jailed, and returns |
| `penalty` | 7 | Two validators double-sign at 36 past heights of three ledgers, one of them retired. The evidence comes shuffled and repeated, while the provider fails |
| `takeover` | 4 | Two ledgers are retired with transfers in flight, one with evidence in its outbox. Successors take over |
| `overload` | 4 | Bursts of 30,000 payments to one node, and 25,000 a second through the Go client, beside series, batches that are killed, and an index that is killed |
| `upgrade` | 5 | Validators move one by one from `0438178` under load, with a penalty under way and a ledger retiring, which is then taken over |
| `pruning` | 4 | Three validators prune. Old receipts and transactions are asked for, and a batch that was killed is finished after its blocks are pruned |

To cut one link on loopback, each validator runs under a group id of its own, by which nftables learns its sockets.

### The promises

The counts are comparisons, at `dc0cdbf` with seed 2958113. All held, as did `witness`, `chaos`, `evidence-flood` and `downtime` with that seed.

| Promise | Check | Count |
| --- | --- | --- |
| One block at each height | One chain of parents, and sampled headers of every node | 15,324 |
| Saved stays saved, once | Every receipt and final status against the blocks | 851,256 |
| Refused or expired is never saved | No block has what every node asked refused, or any called expired. Each `pool_full` has a `retry_after_ms` | 1,190,879 |
| Operations do what was signed | Each outcome and each balance that a node gave | 123,733 |
| Fee credit pays only fees | Each account's credit, and the pool | 4,693 |
| `after` and series keep order | What succeeded is a prefix, and is what the client reported | 50,626 |
| A batch pays each row once | The saved payments against the file | 351,070 |
| Power equals stake | Every block's set against a book of stake | 26,161 |
| Updates in order, or a halt | P never falls, and nothing is saved past the lease | 8,675 |
| No early release | Each payout's amount, age and acknowledgements | 5,301 |
| One exact penalty | Each holder's loss against its peak over all proven heights | 555 |
| Evidence of a retired ledger counts | Each piece that is in time is proven | 14 |
| Only the absent are reported | Who was jailed, and the attendance of the window | 30 |
| Fair turns | Blocks led against power, within a half and 1.7 times. The shunned validator led 58 for a share of 57 | 8 |
| A cut link stops no ledger | No gap of 8 s. The longest between block times was 647 ms, at an interval of 500 | 14 |
| A transfer ends once, in order | Every departure against its arrival or return, across takeovers | 220,090 |
| Assets are conserved | What left home against what others hold | 17 |
| `transfer show` is true | A sample, against the events | 480 |
| `events` gives each deposit once | A follower that is killed, and resumes from its cursor | 827 |
| A takeover starts from the last state | The successor's balances against its predecessor's events | 139 |
| Fees go to the stakers | Each holder's earnings, block by block, across slashes | 4,286 |
| An account's history | Its lines against the blocks | 2,162 |
| Pruning and the upgrade lose nothing | Old receipts and transactions, an old client, and the audit | 55 |
| A fault costs only time | Every node is back within 90 s, and none panics | 73 |

All held again at `503366e`, with seed 6104459. The judge caught all of 26 doctored records.

### What they found

No ledger broke a promise. The client, three messages and the audit were wrong, and tests now cover each.

| Fault | Cause | Cure |
| --- | --- | --- |
| `transfer show` said of a delivered transfer that "no transfer has left", which invites a second one | It took `unknown` for a no | Only `expired` says so |
| That transaction was `unknown` although one node kept every block. `events` gave up in the same way | The client took three nodes' "pruned" as a verdict on the request | A read passes any number of pruned nodes, and an expired id that is `unknown` is looked for in the blocks |
| `evidence submit` said "the evidence is refused" while the provider was down, and `pay --batch` that "0 of 3000 rows are paid" while it could not prove them | Both stated more than they knew | They say what is known |
| The audit called an upgraded network's supply broken | Earlier rules let users pay into the pool of stake, and the audit expected only stake there | It counts those payments, from the signed operations |

The witness runs neither the client nor pruning nor old rules, so none of these was its to catch.

### Where this check was wrong

- It required that only the validator which it meant to be absent is jailed. On a busy machine another's restart outlasted the window
  of 40 blocks, and that one was rightly jailed too. The judge now allows that only for a validator that the play had killed or
  silenced, and recounts the attendance of every window that is reported.
- It expected `events --follow` to wait if it is started during an outage. It fails at once, and loses nothing. Once started, it never ended.
- It took `duplicate` to mean that the height is proven. Evidence that is too old gets the same answer if its validator is already
  punished, as the manual now says.
- Beside the other plays, its floods expired before they were sent. `overload` now runs alone, and must see 2,000 refusals for lack of room.

It does not check the loss of unflushed writes, delay on links, validators that lie, wrong clocks, a checkpoint's expiry, a change
of commission, full queues of transfers, the TypeScript client, or the full size.

## The last repeat

The same recorder and judge ran unchanged at `be7175b`, the last change to the product, with seed 7714203. All 30 verdicts held. This time the engine's author started the run, and nobody listed the promises afresh.

## Power cuts and exact downtime

A model that wrote none of the code listed the promises afresh, and wrote a third recorder and judge in Python. They are not in the repository.
The recorder signs its own transactions and votes, and the judge decodes every block and checks its certificates.

Seven validators and a standby run three ledgers of half-second blocks on four cores, with 100 transactions a second of `harbor-lab load` on each. Beside that, 17 accounts pay, chain
payments, transfer, move stake and claim, and operators set their commissions. A run takes nine minutes, and its seed orders these faults:

| Fault | How |
| --- | --- |
| Power cuts of a minority, a majority and everyone, also during recovery | Each validator has an ext4 disk in an image file, which is copied once its processes are killed. The copy lacks the page cache. In most cuts each node then starts cut off, and must show the newest block for which it gave a receipt |
| Kills, pauses, a wipe, an old disk and full disks | Signals, and the same images |
| Cuts | nftables drops packets: both ways, either way, on random links, between halves with and without a bridge, and a tenth of all |
| No relays, past the lease | Meanwhile one account sends 12,000 transfers, more than its share of the queue |
| Downtime | One validator is absent, is jailed and returns, while two others shun a third |
| A double-sign | A validator rotates its key, and a twin runs with the same keys. Evidence under the old key and the new then comes 1,108 times, through a power cut |

All 30 verdicts held at `02da08c`, with seed 4414406, in one run. They had also held at `5332b62` with seed 4372882, and at `022ca2d` with seed 2128301.
Another model ran the same check once at `4ea10b6`, after the last change to the engine, with seed 7320774. All 30 held again, over 2,196 blocks, 46,094 transactions
of its own and 71 disks that lost power.

| Promise | Looked at, at `02da08c` |
| --- | --- |
| One block at each height, under a quorum | 2,204 blocks, as all 24 nodes hold them |
| Saved stays saved, once; expired never is | 46,296 transactions of its own, each to a final status |
| A receipt leaves after a flush | 174 nodes that came back alone. Each of the 71 disks that lost power lost an unflushed file |
| Series keep order, and answers are true | 7,410 chained payments, and 7,277 answers about balances and stake |
| Updates in order, or a halt; power equals stake | Every block, with 6 hand-overs past a lease |
| No early release | 2,436 payouts |
| One exact penalty | A ban over 14 heights and 25 holders, and a jailing with 18 holders |
| Downtime | Every seat of every block. The reports must be just those that the attendance and its leaders give, and fall within a real outage |
| A transfer ends once, in order | 20,584 transfers, of which 593 came back. A full queue turned away 1,095 more |
| Rewards | Each claim to the unit, across 61 settings of a commission and both slashes |
| A minority stops no ledger | The longest gap between blocks was 608 ms |

The judge catches all of 29 doctored records. A build without `fdatasync` fails all 21 checks of a flushed receipt.

**One promise of the manual was broken, and reading found it.** [The explorer](../docs/explorer.md#who-is-down) names a validator within 15 s of its going down. `d275f1a` removed the
roll call that did so on a stalled ledger. In the engine's harness, with 55 of 150 validators frozen, a node at `02da08c` names 41 after 15 s, 51 after 30 s, and all within a minute.
At `729dbae` it named all within 15 s.

`697c1c5` cures that case, but the 15 s still do not hold in every stall among 150. The harness gave these, once each:

| Frozen, of 150 | Live nodes that name all of them after 15 s, at `4ea10b6` | All nodes do after | At `729dbae` |
| --- | --- | --- | --- |
| 55 | 95 of 95 | 15 s | 15 s, on the one node that was asked |
| 75 | 75 of 75 | 15 s | Not run |
| 95 | 44 of 55 | 20 s | 15 s |
| 120 | 0 of 30 | 30 s | 30 s |
| 5 more, 20 s into a stall with 55 | 14 of 90 | 60 s | No node's count was right after 60 s |

The check itself was wrong twice in its trial run. It gave a restarted node only a second to replay its log before it asked for that block, and it
redelegated from a validator to itself.

The twin never caused evidence. In three runs it noticed the other process and stopped signing. At `02da08c` it did not catch up in time, probably because it alone wrote to the machine's
busy disk: on a disk in memory, the same program caught up from the same height in 2 s.

It does not check torn writes or a drive's own cache, delay on links, wrong clocks, leaders that lie, a checkpoint's expiry, retirement, the TypeScript client, or the full size.
Nor does it check shares of turns, a client's proofs, the pace of a commission's rise, how soon fees are shared, or a vote that shortens a period.

## Release 0.4.0

A model that wrote none of the code listed the promises from the manual again, and extended an earlier recorder and judge in Python to this release's features. They are not in the repository.
The recorder signs its own transactions, and the judge runs no code of Harbor's. **No ledger forked, lost a saved transaction, gave a false value or punished an honest validator.**
Three of the judge's 34 checks fired, and each asked for more than the manual promises. [They are described below](#what-fired).

### The network

Five to seven validators run four ledgers as real processes, on five cores of a busy machine. A tunnel delays each link by 10 to 40 ms one way, so that leaders send ahead and validators vote early.

| Feature | In every run, unless noted |
| --- | --- |
| Quick blocks | All three consumers, at a gap of 30 to 70 ms. In three runs, votes change the gap or switch it off |
| A module with an issued currency | Brightwater. The module is upgraded under faults. The issuer mints, burns, freezes, pauses and allows |
| Shared accounts | One on each ledger. Five officers and three session keys keep trying, with or without the right, while its keys change |
| Remote signers | One to three validators have one, and one or two of those also have a standby host |
| A paged state | Quill has 3.4 million accounts in runs 1, 3 and 4 |

Clients send about 200 transactions a second, with bursts, and send many of them again to other nodes. Faults overlap, at one every 4 to 6 s:

- Nodes, hosts and signers are killed or frozen, singly and all at once.
- Their disks are wiped, rolled back or restored from copies. Only one is lost at a time, except in run 3, which restores three validators together.
- nftables drops packets on links, in one direction or both, and between a host and its signer. Relays stop until consumers halt.
- Keys rotate, and one validator double-signs on several ledgers, except in run 3. Runs 1, 2, 4 and 5 end by retiring Brightwater under load.

### The runs

Each ran once. Runs 4 and 5 follow the two last changes to nodes.

| Run | Commit | Seed | Stress on | Faults | Blocks | Of those, quick | Saved transactions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `b735652a` | 5501 | The most kinds of fault, and downtime | 59 | 3,893 | 2,559 | 45,829 |
| 2 | `b735652a` | 5503 | Halts and signers, in a set of four | 44 | 2,625 | 1,675 | 29,927 |
| 3 | `b735652a` | 5505 | Several restores at once | 31 | 4,548 | 1,859 | 36,579 |
| 4 | `8e70d78a` | 5509 | Wipes, after which nodes fetch states | 38 | 4,583 | 1,842 | 34,390 |
| 5 | `13399e2d` | 5511 | Stake that moves four times a second | 49 | 2,929 | 1,837 | 35,262 |

Run 5 was built just before its commit was rebased, from the same code for nodes. Seven trial runs on earlier commits, with 270 faults, found no bug either.

| Promise | Looked at, in the five runs | Found |
| --- | --- | --- |
| One block at each height, under a quorum | 18,578 blocks, as every node holds them | Held |
| Saved stays saved, once | 220,039 receipts | Held |
| A final status is true | 26,154 statuses | Held |
| An answer is true at its height | 34,557 answers | Held |
| An answer lacks at most three blocks, as of 5 s ago | The same | Held |
| Updates in order, or a halt; power equals stake | Every block | Held |
| No early release | 414 payouts | Held |
| One exact penalty, and none for the honest | 4 double-signers, and 1 absent validator | Held |
| A transfer ends once, in order | 9,550 transfers | Held |
| Only its keys, or a session within its budget, act for an account | 12,388 transactions of shared accounts | Held |
| Only the issuer mints, up to the cap, and frozen funds stay | Every movement of that currency | Held |
| A quick block takes no packet and changes no set | 9,772 quick blocks | Held |
| The provider records a retired ledger's true end | 4 retirements | Held |
| Events and history are complete, a batch pays each row once, and fees reach the pool | Readers and batches that are killed | Held |
| A fault costs only time | With an untouched quorum, the longest wait for a block was 5.5 s | Held |

`harbor-lab audit` passed after each run. At `b735652a`, `harbor-lab witness --seed 5507 --block-gap 70ms` passed its 16 checks, over 6,805 blocks and 72,386 receipts.

Of 52 lies that were planted in the record of run 1, the judge caught 51. The other changed a delegation to the standby before its first seat, which shows the judge that validator's founding stake.
The same lie about a seated validator is caught.

These were tried apart from the record:

| Trial | Commit | Result |
| --- | --- | --- |
| Eight kinds of false evidence, such as prepares on a parent that never became final | `8e70d78a` | All refused. Two prepares on the final parent gave one slash |
| A double-sign that nobody reports, on a ledger with a gap and on one without | `8e70d78a` | The nodes noticed both |
| 24 quick ledgers halt under load, lose a node for a moment, and are retired while halted | `982d8572` | Each was closed at the block that all its nodes hold |
| 45,000 tx/s on a quick ledger, while each validator freezes in turn | `8e70d78a` | Too much for the five cores: 961,277 of 1,125,000 were saved. The audit found no violation |

### What fired

| Check | What happened | Why no promise was broken |
| --- | --- | --- |
| No answer is from a block that was overtaken 5 s before | Once, in run 1. A partition had stalled a ledger at block 418 for 19 s. Just after it ended, a standby answered from block 415 | The answer was true at its height, and [a node may lack three blocks](../docs/consensus.md#when-a-node-is-cut-off). The check is unchanged and still fires. The manual's bound was added beside it |
| `fee_too_low` is only for a sender without funds | 25 times, in runs 2 and 3 | The judge looked eight blocks back from the answer's height, which is taken after the wait for receipts. Each sender was without funds when its call began. The judge now starts from the node's last reported height |
| A node with new blocks does not claim for 6 s to be catching up | For one node in run 2 | It was cut off from every validator, and got late blocks through a follower. Such a node must refuse, and only that case is now excused |

The last two were corrected after the runs, and the same records were judged again. Nobody else has checked those corrections. The trial runs had shown five more mistakes of the judge:

- Fees move while a currency is paused.
- A freeze from another ledger takes effect after that block's transactions.
- A return to a retired ledger waits for its successor.
- A transaction with two flaws may be refused for either.
- One planted lie was aimed badly, and was caught once it changed a plain payment.

### Not covered

- A kill keeps the page cache, so nothing here tests a flush. No disk is damaged or full, and no clock is wrong.
- No validator lies, apart from the double-signs. An honest leader seldom makes two blocks for one round, so the rules for early votes after a lost record rest mostly on the simulator.
- Whether a transaction that was accepted in a flood is saved. The record checks that only at its own load, and for nodes that no fault has hit.
- The bound of two blocks that become final during a halt. The judge goes by the times in blocks.
- Passkeys, proposals, invitations and a takeover, which were only tried by hand.
- Proofs of state, each staker's share of the rewards, shares of turns, pruning, the upgrade from 0.3.0, a checkpoint's expiry, the TypeScript client, and the full size.

## The final code of release 0.4.0

Nodes changed again after that check. Another model that wrote none of the code extended the same earlier recorder and judge anew. They are not in the repository.
This time the features meet on one ledger: Brightwater has quick blocks, a module, an issued currency, shared accounts and, in run 2, a paged state of 3.6 million accounts.
**No ledger forked, lost a saved transaction, gave a false value or punished an honest validator.**

Five validators and one on standby run four ledgers. Three have a remote signer, and two of those a standby host. A tunnel delays each link by 8 to 35 ms one way, and stake keeps moving.
All share four AMD EPYC cores, and their homes are in memory. In each run one validator also double-signs.

| Run | Commit | Seed | Stress on | Faults | Blocks | Of those, quick | Saved transactions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `f8cc682b` | 201 | Frozen and killed leaders, signers, restores, halts and key rotations | 36 | 3,365 | 2,254 | 70,181 |
| 2 | `29136fa3` | 202 | Wipes, damaged pages and two new modules. Nodes fetched the paged state four times | 24 | 6,955 | 633 | 23,430 |
| 3 | `29136fa3` | 203 | Cuts of every kind, signers, two new modules and a retirement | 35 | 2,970 | 1,873 | 28,051 |

`29136fa3` has the final code. Run 1 lacks only its change to downloads of large states. Each ran once, and all 29 checks that it reached held, the audit among them.

| Promise | Looked at, in the three runs | Found |
| --- | --- | --- |
| One block at each height, under a quorum | 13,290 blocks, as every node holds them | Held |
| Saved stays saved, once, and a final status is true | About 105,000 receipts, and every status that was given | Held |
| An answer is true at its height, and at most 5 s stale | 32,414 answers | Held |
| Updates in order, or a halt; power equals stake | Every block, with 2 hand-overs past a lease, both in run 1 | Held |
| No early release | 505 payouts | Held |
| One exact penalty, and none for the honest | 3 double-signers | Held |
| A transfer ends once, in order | 4,427 transfers | Held |
| Only its keys, or a session within its budget, act for an account | 5,056 transactions, 1,012 of them by sessions | Held |
| Only the issuer mints, up to the cap, and frozen funds stay | A model of each transaction that the recorder signed | Held |
| A quick block takes no packet and changes no set | 4,760 quick blocks | Held |
| Events and history are complete, a batch pays each row once, and fees reach the pool | Readers and batches that are killed | Held |
| A fault costs only time | With an untouched quorum, the longest wait for a block was 6.5 s | Held |

The judge caught all of 52 lies that were planted in the record of run 2. In a first try it caught 51, because one lie changed a memo's mark where it was meant to change a payment.

`scripts/upgrade.sh` from release 0.3.0 passed at `401fd902` and at `29136fa3`, each time with 36,000 receipts.
At `29136fa3`, `harbor-lab witness --seed 204 --block-gap 70ms` passed its 16 checks on a real disk, over 6,257 blocks, 73,602 receipts and 7 hand-overs.

### What the trial runs showed

Eight trial runs with faults came first, on earlier code, and saved 237,293 transactions. Six had their homes on the machine's shared disk. None showed a loss or a wrong answer, but these checks fired:

| What fired | Cause | What was done |
| --- | --- | --- |
| A wiped node was still catching up 45 s after the last fault | It ran about 7 blocks a second, on cores and a disk that other tests also filled. A node flushes each block. A run of wipes alone gave as few as 16 a second at a mean flush of 35 ms, and 71 to 96 in memory | Nothing. The same seed later passed on the disk, on newer code, which proves no cure. [The manual](../docs/quick-blocks.md#costs) names this cost |
| In that run, a first host got its shift back only after 56 s | The wait doubles for a host that keeps losing its shift | The manual said 10 s, and was corrected |
| `tx show` did not end in 25 s, eight times in two runs | On a module's ledger it loads the module at each call, which takes 4 to 7 s on these busy cores. The recorder had been changed to make three or eight calls at once | It again makes one at a time on each ledger. The command is no quicker |
| An early acknowledgement, and an early horizon | The judge knew no ledger that is launched later. No set before its first has signed there | Corrected |
| `fee_too_low` for a sender with funds, and `expires_too_soon` for a forged transaction | The same mistakes of the judge as in the check above | Corrected |
| An accepted transaction was never saved, twice in a run without faults | The judge did not allow that keys can lose their right meanwhile | It now excuses a change of keys, and any transaction of a session |

Nobody else has checked those corrections. All were made before the three runs.

### Not covered this time

- Flushes, full disks, wrong clocks, downtime, and validators that lie in any other way than by a double-sign.
- The changes that act only in larger sets: a backlog's credit among over eight validators, and echoes among about 48.
- The second try of a download that has paused, which no fault aimed at. Nor does the record show how many votes were early.
- Passkeys, proposals, invitations, takeovers, proofs of state, each staker's share of the rewards, shares of turns, pruning, a checkpoint's expiry, and the full size.

## A large set, wrong clocks and full disks

Cuts, overload, restarts, the signer, the supervisor and the block store all changed after `9dc5812d`. A model that wrote none of that code made three records at `685f3f11`.
**No ledger forked, lost a saved transaction, gave a false value or punished an honest validator.** All share three AMD EPYC cores, with homes in memory, and every consumer has a gap of 70 ms.
The first uses the earlier recorder and judge, extended again. The others use `harbor-lab witness watch`. Each ends with the audit. The scripts are not in the repository.

| Network | Seed | Faults | Blocks | Saved transactions | Result |
| --- | --- | --- | --- | --- | --- |
| 6 validators and a standby, three of which start on `9dc5812d`. Links take 8 to 35 ms | 310 | 30 that overlap, of 21 kinds, and a double-signer | 1,370 | 34,366 | All 30 checks that it reached held |
| 52 validators | 307 | 16 freeze, 16 die, three cuts, four wrong clocks, five wipes, and then all die | 529 | 13,826 | All 16 held |
| 7 validators, with three floods of 30,000 tx/s and 4,000 reads a second | 304 | Two freeze, two die, two cuts, a wrong clock, a wipe, and then all die | 733 | 386,783 | All 16 held |

The first record has 4,400 transactions signed by passkeys, and nodes whose clocks are an hour slow or 3 s fast. It ends with a takeover, while one validator is frozen and another's nodes are killed.
Each of the recorder's 40 accounts had the right sum of every currency on the successor. Three times a disk filled, but only a supervisor logged a failed write. Nodes ran out of space only in the trial runs, and recovered.

Floods cost time: the one that met both cuts saved only 49,276 of 150,000 transactions, which had 15 s to live. One run before the changes to nodes saved 103,531. The sender itself fell 9 to 10 s behind in both, and the difference was not traced. The steady load beside it was saved whole.

No test that these commits changed is less strict. The simulator's model of a stalled link changed, in step with the real link's code.

### What fired in the trial runs

| What fired | Cause | What was done |
| --- | --- | --- |
| 52 validators were not back 45 s after the last fault | All their links shared one delaying tunnel, which carried about 16,000 packets a second. `9dc5812d` stalled too, with a median round trip of 11 s | Nothing. The large record has no tunnel, so it proves no cure |
| In that stall on `9dc5812d`, the witness and the audit failed | No provider node would hand over its blocks, so there was no history to compare with. Most still reported height 35 | That record is unjudged. In the stall on newer code, both passed |
| `halted` within the lease | That node's clock was 30 s fast, which is outside the assumptions | Excused while a node's clock is over 2 s fast |
| A transfer never ended | It was returning to a retired ledger | The judge now requires it on the successor |
| `fee_too_low`, `expires_too_soon`, and a deaf node that says it is catching up | The judge's mistakes of the checks above | Corrected again |

Nobody else has checked those corrections. All were made before the three records. Of 40 lies planted in a trial's record, the judge caught 39.
It missed the other before the corrections too, and caught all 40 in the first record above.

### Not covered in these records

- Flushes, damaged disks, downtime, remote signers, modules, paged states, and lies other than a double-sign.
- Many disks rolled back at once, which only the simulator tests. Distance in a large set, so the new detours between regions also rest on other tests.
- Proposals, invitations, proofs of state, shares of rewards and turns, pruning, a checkpoint's expiry, nodes of 0.3.0, and the full size.

### After the last mend

One more change to recovery followed, in `1655ce7e`. Another model that wrote none of the code repeated the first of these records there, with seed 4127. It had 30 overlapping faults, 46,422 transactions were saved, and all 30 checks that it reached held.
It also showed that [old disks still vouch for each other](bugs/old-disks-vouch-for-each-other.md) in the simulator.

The simulator does not show the smaller flood. With 30,000 tx/s beside each of three kinds of cut, the medians of five seeds were within 6% before and after the changes. It was not timed again on real processes.
