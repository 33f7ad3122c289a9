# The exact slash

A slash is floor(fraction × the validator's stake after provider block P). It must fall on those who
held that stake, wherever it has gone since, and on nobody else. P may be three weeks old, a validator
may have 100,000 delegators, and the state is in memory. So the provider must remember each holder's
past, at almost no cost to the million holders who never do anything.

## How a holder's past is kept

Only the last of these was built. The others were turned down on paper.

| Option | Why not |
| --- | --- |
| Shares, with one exchange rate for each validator | A slash is one write, but it cannot tell stake that came after P from the rest. If A has 1,000 at the offence and B adds 1,000 later, each loses 25, where A should lose 50. Every conversion also rounds |
| Separate tables of delegations, unbondings, redelegations and past balances | A slash joins four tables in order of address, and each needs an index and a sweep. An entry of the state costs about 100 bytes before its content |
| Lots only, with burned and moved funds kept as dead lots | One idea, but each slash can double a holding's lots, and a slash cannot be refused for passing a cap |
| **One holding for each validator and account** | Chosen |

A holding has three short lists.

- **Lots** say where the funds are: since which block, undelegated in which, redelegated from whom.
- **The past** has the bonded sum before each block that changed it. It gives the holder's stake after
  P, and a slash adds at most one entry to it.
- **Moves** name the validators that the holder has redelegated to, where a slash must look too.

A plain delegation is one entry with a value of about 10 bytes. Distinctions below the horizon are
dropped when the holding is next used, so the horizon's advance visits no idle holder.

In order of address, each holder owes the rise in floor(fraction × running total), so the shares add up
to the slash with no remainder. The same rule spreads a share over that holder's liable lots in
proportion. Stake leaves oldest first. A holder with 1,000 at P who undelegates 200 is paid 190 and
keeps 760; one who undelegates all and then bonds 500 afresh keeps the 500, even at a slash of 100%.

## Collecting over several blocks

A block charges 4,000 holdings, counting those that it follows redelegations into. The lots make the
result independent of what holders do meanwhile, and the horizon waits at P, so nothing liable is paid.
The offender's stake is frozen all the same, for one reason: a jailed validator can take delegations,
and new holders ahead of the cursor could make the collection last for ever. Stake that has moved to
another validator is not frozen.

## What it costs

Measured with the benchmarks in `internal/crosschain/provider`, with `GOMAXPROCS=2`, on a 32-core AMD EPYC virtual
machine that was busy with other work. There are 150 validators, a million accounts and a million
delegations. A time is a whole block, with its state root and commit but without signatures. These are
single runs; the median for stake changes ranged from 166 to 209 ms on the final design.

| Work | Blocks | Median ms | Worst ms |
| --- | --- | --- | --- |
| Slashing 100,000 delegators | 26 | 18 | 24 |
| The same, after each has redelegated some and then undelegated some of that | 50 | 44 | 56 |
| The same, with 100,000 blocks of history | 50 | 51 | 64 |
| 5,000 stake changes by random accounts, two in three making a new holding | 40 | 182 | 249 |
| 5,000 payments among the same accounts, for comparison | 40 | 116 | 178 |

The slash is well within its aim of 300 ms a block. **The block of stake changes missed its aim of 100
ms** in these runs, and so did a block of plain payments. With 100,000 blocks of history it took
249 ms in the run above, while the machine's load was rising. Run alternately in one process, the new
ledger took 185 ms and the old one 203 ms. [Running a block](running-blocks.md) has the later work and
its figures: a median of 80 ms.

## Wrong guesses

**An index by account.** Holdings are in order of validator, so listing one account's seemed to need an
index. An exact one would double the entries, so the first version had a coarse one: for each two-byte
prefix of an address, the validators that had such a holder. It was small (190 bytes a delegation with
it, 182 without), but it was a third cold walk of the trie for each new holding: 13% of a block of
stake changes before its hashing, and 38% of a founding. It was removed. The query now tries each of the
first 1,024 validators; only holdings with later ones, which anyone can register, are indexed. With that gone and the delegations sorted by address first, founding a
million went from 12.0 to 8.0 s.

**Keeping the ranking current.** Moving a validator in the ranking at each change was simple, and 8%
of the block with the write of its record. Now only whether it is ranked is current, which the rule
of the last validator needs, and the order is put right once a block. That share fell to 5%.

**That the rules were the cost.** Mostly they are not. In the profile, about a third of the block is
finding keys in the trie, most of it the cache misses of two walks for each change, to the
account and to the holding. Another quarter is hashing the paths that changed. Huge pages under the
trie gave 170 and 152 ms against 166 and 170 without, which is within the noise. A finer measurement
later showed a small gain.
