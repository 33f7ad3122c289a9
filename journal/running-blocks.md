# Running a block

## The problem

A block of 5,000 stake changes among a million delegations should run in under 100 ms, and took about 180.
And a validator has one core for 13 ledgers, while 2,000 transactions among a million accounts took 20 to 30
ms as payments and 56 to 71 ms as gifts of items. No hashed or stored byte could change.

## How it was measured

The machine was a shared 32-core AMD EPYC virtual machine, on which one binary gave 87 and 121 ms within a
minute. Running variants one after another ranked them at random. So each comparison below ran its variants as
processes on one core, with `GOMAXPROCS=1`, which passed a token after every block. They then meet the same
noise, and each finds the cache cold, as 13 ledgers do. Two copies of one binary differed by up to 5%, and
mostly by under 2%. Times are ms a block, without signatures.

| Column | Benchmark | Work |
| --- | --- | --- |
| Stake | `internal/crosschain/provider`, `ABlockOf5000StakeChanges` | Build and commit; median of 40 |
| Zipf | `internal/ledger`, `Execute/certified` | A voter's run of 2,000 payments with a fee; mean of 130 |
| Pay, Give, Borrow | `apps`, `Block` | Build and commit of 2,000, spread evenly; mean of 130 |

## First step: fetch ahead, from huge pages

One walk down the trie waits for memory at nearly every step, and an application asks for one key at a time.
So the ledger walked to the balances of the next 32 transactions together, guessing that a first argument which
is an address is a payee. The trie's pages also came from huge pages.

| | Stake | Zipf | Pay |
| --- | --- | --- | --- |
| Neither | 102.7 | 21.8 | 26.2 |
| Huge pages alone | 100.3 | 20.1 | 25.4 |
| Fetching ahead alone | 96.8 | 18.5 | 22.2 |
| Both | 91.9 | 17.7 | 21.3 |

The first row shows that most of the 180 ms was the machine's load and not the code.

## Second step

- **Any operation can name what it will touch**, with `Touching`. The ledger decodes 32 transactions ahead,
  once, and walks to all their keys together. Running each handler twice, first over a store that only
  records keys, would need no interface. It was turned down on paper: it pays for the rules twice, and a
  handler that finds nothing stops before it names its other keys.
- **A busy key is written in place.** A draft keeps a small table of the leaves that it has written, so the
  leader's balance or a validator's record costs no walk.
- **The changed subtrees are hashed on up to four processors**, if there are any to spare.
- A block reuses its list of events, recent ids are grouped by expiry, and names are checked without a regular
  expression. The last two together gave 4% on Stake, 6% on Zipf and nothing on Give, in one run.

| | Stake | Stake, 4 processors | Zipf | Pay | Give | Borrow |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 95.3, 95.2 | 93.7 | 19.2, 19.0 | 23.5 | 48.1, 50.5 | 34.3 |
| After | 83.7, 86.2 | 71.9 | 16.1, 16.1 | 22.6 | 40.7, 40.8 | 28.4 |

A block of Zipf payments went from 18,200 allocations and 3.2 MB to 12,200 and 2.1 MB. After 20 blocks of stake
changes, the old code and the new had the same block hash.

Then each part was taken out again, in two rounds:

| | Stake | Zipf | Give |
| --- | --- | --- | --- |
| All | 84.0, 83.3 | 17.9, 15.2 | 37.0, 35.7 |
| No fetching ahead | 93.0, 91.5 | 21.3, 17.3 | 44.3, 42.9 |
| No huge pages | 85.3, 84.8 | 19.5, 16.2 | 42.1, 40.9 |
| No writing in place | 89.5, 85.8 | 19.2, 16.3 | 36.3, 36.3 |

Each is worth something, so all stay. The hint for a holding is the weakest: 81.1 against 83.1 ms over six
pairs, because it must decode the validator's record to learn the key.

## Where it stands

With `GOMAXPROCS=2`, run alone while the machine's load average was about 20:

| Work | Blocks | Median | Worst |
| --- | --- | --- | --- |
| 5,000 stake changes | 40 | 80 | 105 |
| The same, with 100,000 blocks of history | 40 | 82 | 102 |
| 5,000 payments among the same accounts | 40 | 40 | 49 |
| Slashing 100,000 delegators | 26 | 15 | 26 |
| The same, after each has redelegated and undelegated | 50 | 25 | 35 |
| The same, with 100,000 blocks of history | 50 | 21 | 29 |
| 100,000 withdrawals due together | 50 | 16 | 19 |

The median block of stake changes meets its aim, with little to spare: the worst of 40 is often just over,
and on an overloaded machine so is the median. Gifts spread evenly over a million items still take about half
of a ledger's share of the core. Their profile is now flat: two fifths is hashing the changed paths, and a
sixth is the handler's own walk over nodes that were already fetched. Much less needs a shallower tree, which
would change every root. [A flat state](flat-state.md) later halved it without one.

## Wrong guesses

**That huge pages were worth nothing.** They were tried and dropped twice, in [the state tree](state-tree.md)
and [the exact slash](exact-slash.md). The noise was larger than their gain, which is 2% to 13%.

**That the check for nil was a cache miss.** Go checks a pointer to a page by reading the page's first byte,
and the profile blamed that line. Pages as slices gained nothing, and `unsafe` arithmetic gained 2% to 5%,
which was not worth having.

**That SHA-256's call overhead was a large part.** Padding a branch by hand and reading the digest out of the
hash's marshalled state takes 93 ns against 136. That is at most 7% of a block, and would rest every root on a
format that Go does not promise to keep. It was left out.
