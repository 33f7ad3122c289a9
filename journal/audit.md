# An audit that shares no rule with the node

Every node runs the same code, so a wrong rule is wrong on all of them and they agree on it. Comparing
nodes finds forks and nothing else. Replaying blocks through the node's own packages finds no more. So
`harbor-lab audit` works out sets, leases, the horizon and penalties again, from signed operations.

## What it may share

It uses the formats, hashes and raw signature checks of `chain`, and operations' argument types. The
provider's queries serve only to list a state. The stake is kept in another shape on purpose: the
provider has lots that remember where they came from, and the audit has a journal that it undoes back to
P. The independence has a limit: it was written after reading the provider's code, so a misreading of the
design could be in both.

## Where the design leaves a choice

| Choice | Options | Taken |
| --- | --- | --- |
| Which of a holder's funds pay its share | Copy the provider's spread over lots, or check only what is promised | The share must be exact, and each place that pays must be one where liable stake can be |
| Which proof of a long outbox counts | Copy the provider's budget of work, or let its record say | The record must name a proof that the audit has verified, and none that it had to weigh may be heavier |

Copying the spread would have made the audit a second copy of the rule, down to the order of merged lots.
Not copying it showed a gap in the provider: a charge named the holder and the offender, but not the place.
A charge on redelegated stake lowered another validator's power with no event saying so. The events
`charged_bond` and `charged_exit` were added for that.

## Can it fail?

The unit tests doctor a true history in 44 ways, at least two for each of the 13 invariants but the one on
acknowledgements. A property test runs random histories of the real provider and consumers, with slashes
up to 100%, and expects no alarm.

Twelve bugs were also planted in the product, one at a time through `go build -overlay`, and a small
scenario was run on real processes. None is in the tree.

| Planted | Scenario | The audit said |
| --- | --- | --- |
| Half the power is a quorum | chaos | The signers hold 2040000 of 4080000 |
| Saved ids are forgotten | power-cut | Applied at height 2 already |
| A query ignores the client's height | chaos | Had seen 15, answered from 14 |
| The lease is 1.5 s too long | update-storm | 50 transactions, 381 ms after the lease ended |
| P moves and the set does not | update-storm | The next signers are not the stake after provider block 3 |
| The horizon ignores consumers | slow-consumer | It went to 1, but quill has acknowledged only 0 |
| Payouts run one block ahead | chaos | Paid for stake that left at 6, above the horizon 5 |
| Maturity counts time and not blocks | chaos | Acknowledged after 20 s but only 8 blocks |
| The first evidence wins | evidence-flood | Charged on 1106770, though 1156734 was proven in time |
| Heavier evidence opens another penalty | evidence-flood | A second penalty for double_sign |
| Holders pay on today's stake | evidence-flood | Charged 544, and its share is 548 |
| Each share is rounded alone | evidence-flood | Charged 5, and its share is 6 |

Three were not named at the first try.

- Rounding each share alone passed outright. Nearly every delegation in the scenario was 100, of which 5%
  is exact. The delegators now hold odd amounts.
- The horizon's bug stopped the scenario, but the audit gave up on the dead consumer before it looked at
  the provider. It now checks all that it can reach, and complains of silence last.
- The weak quorum made a correct client refuse the first header, so the audit failed without naming the
  invariant. With the bug in the client too, as a real one would be, the audit's own arithmetic named it.

A skipped flush was not planted here. A killed process keeps the page cache, so only the simulator or a
real loss of power can show one.

## The load

The first generator had its own streams and retries. It was dropped unrun for the Go client's sender, so
that a measured wait is one that a user would get. Its cost turned out to be wake-ups and system calls for
each request more than signing. Sending in bursts of 10 ms in place of 4 took it from 0.53 to 0.33 cores at
2,000 transactions a second (single runs, on a busy machine), and adds up to 10 ms to a wait.

A wait that never ends is the number 2^53−1 in JSON. `null` reads as 0 in many languages, and would pass
any bound.

## What it checks in release 0.4.0

| Invariant | How it is checked |
| --- | --- |
| One block at each height | One hash chain from the genesis, on which every node, every client and every packet agrees |
| Certificates | Every signature, against the set that the audit elects from its own book of stake |
| Receipts stand | Each is at its height and index, with its outcome |
| At most once | No id twice, past its expiry, or after a node called it expired |
| Consent | Each transaction's keys could act for its sender and its payer, by the keychains, sessions and proposals that earlier operations made. No session passes its budget |
| Fresh reads | Each answer is no older than asked for, and is the balance that the events give at its height |
| Updates in order | Each packet leads on from the last, and its updates make the provider's set |
| The lease | A block after the lease's end only hands over to a newer set, and holds no transaction |
| Acknowledgements | Only after the maturity period, in time and in blocks |
| Release | The horizon, each payout's height and amount, and each retirement |
| Power equals stake | From the signed operations, at every provider height |
| One exact penalty | The ban is in the block of the first proof, and the one slash five blocks later. Every proven height gets a sweep, and each holder pays its share. A ban excuses no report of downtime with a larger slash. If a consumer saved new evidence or a report of downtime a minute ago that no relay has brought, the audit asks for a relay once all its other checks have passed. If it is too late for evidence, the report names it under `escapes` |
| Innocence | The signatures of the evidence, or the attendance of the whole window |
| Rewards | Each claim is right to the unit, going by the signed operations. Nothing else leaves the fee pool, and all that enters it is shared out in time |
| Supply | Every balance of the newest state equals the first state plus its events |
| Transfers | Each ends at most once, as it was sent. What other ledgers hold of an asset, with what is in flight, is what has left its home |
| Ends | Each record is made once, in the block in which a quorum's closings, its votes or a takeover decide it. It names one of the ledger's own blocks, and none follows a block that a quorum has closed |

headers, whose hashes cover all before them. The audit does not check users' signatures, and does not run
applications: it follows funds, not items or loans. It requires a penalty for evidence that reached the provider, but not that a consumer's
evidence gets there, since blocks do not show whether a relay was up.
