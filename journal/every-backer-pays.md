# Every backer pays once

## The problem

Version 2 of the rules charged the stake of one provider height, and raised the slash for a height with over a tenth
more ([graver-offence.md](graver-offence.md)). I had written there that an offender saves an eleventh at most. That is
true of the total, and the total is not the offender's money. An operator with 1 of 12 million double-signed, undelegated its
million, and reported itself on the other 11. The real evidence was a duplicate, and the operator lost nothing.

No margin cures that. An operator can leave in the block in which an accomplice arrives, so that the total, and even the
hash of the set, stay the same. Only the holders' own stakes tell two heights apart.

Three more faults had the same root, a penalty that looked at less than what was liable, or at more than a block can hold:

| Fault | Before | Now |
| --- | --- | --- |
| An operator with 90,000 of 1,090,000 reports itself on the rest | It loses 0 | It loses 4,500 |
| Evidence of a ledger that is retired, with 15 of 21 days to run | Refused | Taken |
| One holder with 500,000 lots | 43 MiB of results in one block | 1.2 and 1.0 MiB in two, 19 ms each |

## The rule

A penalty records its proven provider heights. A holder's *peak* is the most that it had bonded at any of them, and it owes
the fraction of that. A holding already lists how much was bonded when, so a peak costs at most one search of the heights for each
change, and none for stake that is older than every offence.

## Rounding

Three things are wanted: the total is the fraction of the sum of the peaks, rounded down; each holder's loss is the same in every order; and
nothing is given back. No rule has all three. Take a slash of a half, and three holders of one unit. Any two of them owe one unit,
and so do all three. So whoever pays for each of the three pairs must be the one who pays for all, and nobody is in all three pairs.

Only the last option was built.

| Option | Total | One holder | Why not |
| --- | --- | --- | --- |
| Round each height by itself, and charge each holder its largest share | Too high | The same in every order | Each new height moves the odd units, so in the end every holder of one unit has paid it |
| Round each holder down | Too low | The same in every order | Stake in pieces of 19 pays nothing |
| Round all peaks afresh in each sweep | Too high by up to a unit a holder | Within a unit | One holder's rise moves the odd units of everyone after it, who are charged for nothing |
| The same, and give back what was overpaid | Exact | The same in every order | Each sweep would write half of all holdings, to move single units. Burned funds would come back, or liable ones leave early |
| **Keep one running total across sweeps, and add only the rises** | Exact in every order | Under a unit for each sweep in which its peak rose | Chosen |

A holder whose peak stays is never touched again, and a sweep for one height gives exactly the shares of the earlier rules.

## Heights without end

A stolen key can sign for each of 1.8 million heights, and each is now news. Four things bound what that costs.

- **One sweep serves all that was proven before it began.** A penalty has at most the sweep that runs and one that waits.
- **The cutoff.** Fed oldest first, each sweep would hold the horizon at a height that the next piece of evidence is still in time for.
  So further evidence is judged against where the horizon would be with no penalty. First evidence is still judged against the
  horizon itself, because clients believe a set for as long as the horizon says that it is liable.
- **Holders may leave during a sweep.** The freeze would have lasted as long as the key liked. It stays only for stake that
  joins a jailed validator, which would lengthen the sweep.
- **A block takes 16 heights of one key, and a pool 16 for each ledger.** Each costs a certificate. The offender can fill that room to keep
  the real evidence out, but it has one height for each block until the real one lapses, and spends 16 a block. That overlooked the heights above the
  real one, which [now give way](one-history.md#trying-to-break-the-third-rules).

In a test with sweeps of 8 blocks and an unbonding period of 60, the key confesses to the oldest height that it may as each sweep begins. Without the
cutoff it delayed a withdrawal by 302 blocks, and with it by 7. My first version of that test confessed in every block, and passed without the cutoff too:
a key that hurries lets each sweep serve many heights.

A consumer cannot record every height: an entry holds a certificate, about 10 KB, and stays for weeks. Its filter by stake was the same
mistake as the provider's. It now records any 128 heights of one key, and beyond that whatever is about its last 64 blocks. That is what nodes detect, and
it ends with the ban.

I first meant to treat heights between which a validator's stake did not change as one. That needs a record of every change for every validator,
written in every block, to save work for an offence that may never come.

## A holder of many lots

The budget of a block was checked between holders, and one holder could lead to 512 holdings of 1,000 lots. A charge is spread in proportion
over the lots, which needs their sum first. Two passes over several blocks would have to survive the holder moving its stake between them.

Instead one instalment covers about 4,000 lots, and takes all that is due from them if it can. If it cannot, it has emptied them, the holding with the offender
first. So the holder has nothing left to move behind the sweep's back, and the only state is the last validator that was followed.

## Retired ledgers

The provider needed one line: evidence proves itself from the provider's own sets. Relays needed more, since they dropped a ledger at its
retirement, and its outbox could hold evidence that no packet had brought. Taking packets from a retired ledger would have
reopened its transfers and its acknowledgement. So a relay reads that outbox and brings each piece by itself, until the horizon passes the retirement.
Reports of downtime are a quorum's word inside a packet, and are still lost.

## The move to version 3

There is no migration. A penalty gets its docket when the new rules first touch it: in the block of the move if it is unsettled, and otherwise with
its next evidence. Its old heights are swept first and by themselves, with earlier payments credited, since alone they give the old shares to the unit.
A raise that version 2 had spread in proportion is then completed.

## Figures

| 100,000 delegators | Blocks before | Blocks now | Median ms before | Median ms now |
| --- | --- | --- | --- | --- |
| A slash | 26 | 26 | 23 | 25 |
| A slash, after each holder has redelegated and undelegated | 50 | 50 | 27 | 29 |
| A raise that charges every holder again | 51 | 26 | 13 | 28 |

These are single runs of the benchmarks in `internal/crosschain/provider`, on three cores of a busy AMD EPYC virtual machine. A raise no longer needs
a pass that only reads. Each holder's loss now stays in the state for good, one entry for each penalty, where the old tab was dropped.

200 random histories agree with the model, over 68,361 provider blocks with 970 further offences, 216 pieces of evidence from retired ledgers, and 17 penalties
taken over from earlier rules. 60 histories under versions 1 and 2, with 318 penalties, end in the same hashes as in the last release.

| Planted bug | Seed of the simulator that fails |
| --- | --- |
| Further evidence is a duplicate | 21 |
| A raise forgets who has paid | 21 |
| Later sweeps use the first one's heights | 416 |
| A peak never rises once it is set | None of 600. `TestEvidenceJoinsTheSlashUpToItsBlockAndRaisesItAfter` has that case |

Left open: a block's payouts are bounded at 2,000 holdings, and not by how many lots those have. With `downtime_outcome = jail`, a report that comes after
the unjailing still changes nothing.

## The fine points in release 0.4.0

Evidence is the two votes and an *anchor*: the certified header of that height or the one before, which
names the set and its P. At height 1 the genesis does that. The provider checks every signature and reads
the stake from its own history. Evidence is in time if each set that it needs is at or above the horizon.
If the horizon has passed the anchor but not the offence, relays and `evidence submit` use the header of the votes' own height, from a node of that ledger.

Evidence of a retired ledger is in time for just as long. So are its reports of downtime. Relays bring what is left in its outbox for as long as
one of its nodes runs, even one that has restarted alone. The provider takes that ledger's packets while their signers are liable, but no transfer in them.

Evidence at a P that is recorded is a duplicate, and is turned away before a signature is checked. A penalty for downtime
takes further reports in the same way. One that comes after the validator is unjailed raises the penalty of its own outage, and does not jail it again.

A holder pays with stake that was bonded at a proven P, wherever that is now: bonded, unbonding, redelegated, or
redelegated and then unbonding. The charge is spread over those places in proportion, up to what they still hold. Other stake pays nothing.
Redelegated stake cannot be redelegated again until the horizon passes it. `harbor stake slashes` shows what an account has lost.

Versions 1 and 2 of Harbor's rules charged the stake of a single P. When the provider moves to version 3, a penalty that is under way
finishes by the rule above, and a settled one takes further evidence by it. What a holder has paid counts, and nothing is given back.
Version 1 did not record who paid, so a slash that burned anything then can be raised only until the horizon passes its P.

| What | Limit | Past it |
| --- | --- | --- |
| A packet | 4,096 entries, 512 KiB | The relay brings several |
| Packets and evidence in a block | 64, 2 MiB, apart from transactions | They wait for the next block |
| Evidence that a consumer records | 16 a block | It waits for the next block |
| | One piece for each offender and P. Past 128 unmatured ones for an offender, only evidence about the last 64 blocks | It goes only straight to the provider |
| | Against an unmatured P, among its last 128 sets | It goes only straight to the provider |
| Evidence against one validator that goes straight into a provider block | 16 | It waits for the next block |
| Evidence that waits in a node's pool | 64 for each ledger, and 16 for each signer | An older height displaces that signer's newest, and a signer with few pieces one with many. Any other must be sent again |
| One consumer's reports in a provider block | 192 look-ups of a set, one or two a report | The rest, and the acknowledgement, wait |
| Holdings paid in a block | 2,000 | They are paid in the next blocks |
| Holdings slashed in a block | About 4,000. Every eight lots count as one more holding | The sweep goes on in the next block |
| Lots that one holder's charge is spread over | About 4,000 | The holder pays from that many at a time |
| One account's changes of stake with one validator, above the horizon | 512 blocks with any, and 512 lots | It can still undelegate, or redelegate all. The lots move with the stake, and the target may then hold 1,024 |
| One account's withdrawals from one validator, under way | 511 | It can still undelegate all that is left |

A holding is one account's stake with one validator. Its lots are the parts of that stake that came or left in different blocks.

A consumer drops an outbox entry once the horizon shows that the provider has read it. After a notice of retirement it drops none.

## Two offences of one validator

  Time for which [a penalty holds the horizon back](../docs/cross-chain.md#long-sweeps) does not extend the deadline for further evidence against the same validator.
- **Someone must see both votes.** Nodes report what reaches them, and anyone can use
  `harbor evidence submit`. Nodes watch the last eight heights. More than four rounds back, they notice only two late votes that come one after the other on the signer's own link.
- **Double-signing and downtime are separate offences,** so a validator may be slashed once for each.

- **A holder pays at most what it has left.** If earlier slashes took it, less is burned; nobody covers
