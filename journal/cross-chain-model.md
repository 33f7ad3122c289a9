# A model that accounts for every unit of stake

The rules for release and penalties interact: a redelegation, a late packet, a retirement and a second
offence can all touch the same funds. Scripted cases cover the combinations that someone thought of. So
`internal/crosschain` runs the real provider, consumers and packet choice through random histories, and a
model checks every block. Its part about stake is now [shared with the simulator](graver-offence.md#one-model-of-stake).

## What the model fixes, and what it leaves open

It keeps plain maps and all history. It works out the horizon, each consumer's P, lease and acknowledgement,
which evidence counts, each penalty and each holder's share, and demands those exactly.

The rules do not say which of a holder's units leave first, nor how its share is split between its bonded
and unbonding stake. A model that copied the provider's choices there would copy its mistakes too. So it
checks that the total is exact and that only places which can hold liable stake paid, and then adopts the
provider's split.

## Result

`go test ./internal/crosschain -run RandomHistories -seeds 500 -v` found no disagreement, over 172,056
provider and 430,095 consumer blocks, with 1,532 penalties for double-signing, 556 for downtime, 52,227
payouts, 12,002 hand-overs and 1,674 retirements.

A test that finds nothing may be blind, so fifteen bugs were planted, one at a time.

| Planted bug | Of the 12 default seeds, those that fail |
| --- | --- |
| An old packet moves P | 12 |
| The lease runs from a packet's arrival | 12 |
| Maturity does not count blocks | 12 |
| Maturity starts at the packet, not at the first block signed | 12 |
| A withdrawal is paid one height early | 12 |
| A consumer ignores its notice | 11 |
| A slash does not follow redelegations | 9 |
| The downtime window is one block short | 7 |
| A tie between proofs goes to the highest P | 6 |
| An anchor of the height before gives its own P | 4 |
| A penalty does not hold the horizon | 4 |
| The outbox is dropped one height early | 2 |
| Stake that left in block P is charged | 0; 4 of 100 |
| A consumer records evidence on a matured P | 0; 1 of 100 |
| A holder's later stake helps to pay its share | 0; none of 100 |

The last is the price of leaving the split open: the total stays right unless the liable stake has run out.
A scripted test of the provider catches it.

The counts also showed a blind spot. At first, stake that had been redelegated and was then unbonding was
charged once in twelve seeds. Delegators now flee an offender on purpose, and it is charged 28 times. The
test fails if any such kind of event never happens.
