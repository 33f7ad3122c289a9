# Giving a restored validator its lock back (rule R8)

## The problem

A home that is restored from a copy must not fork a ledger. [The signer](signer.md) knows that its record is a copy, and rules R4 and R5 keep it from signing twice. But it has forgotten its lock.

Take four equal validators. A, B and C commit block X, and only A saves it and gives a client its receipt. A and B are restored. C has the only lock, and D never saw X.
Two rounds later A, B and D may all prepare another block. Spin found that, and the simulator then forked in 5.5 simulated seconds once C's certificate was held back.

## Options

| Option | Outcome |
| --- | --- |
| Leave it to the certificates that peers send anyway | The fork above. They are sent on a peer's budget, and not through a carrier |
| The answers for R1 carry a lock, and the node adopts the highest | Spin forks (`EARLY_LOCKS`). C can answer before it has seen the certificate, and commit afterwards. The old commits of A and B are still on their way |
| The same, but asked again in a round that R1 has cleared, from any third | Spin forks (`COPIED_LOCKS`). B and D vouch for A |
| **The same, from a third with whole records** | Safe in all 4,582,930 states, with one height and two rounds. Three rounds were not searched |
| Never prepare at a height that only R1 clears | Not built. With a third restored, that height would never end |
| Ask again of over two thirds of the others, as R4 does | Not built. By reasoning it also survives one liar beside one loss among four. But a validator that went down after its first answer would stop the ledger |

The second row was my first plan. Its mistake is the moment: a peer's word on its lock is final only for the rounds that it has left.

## How it works

A report counts once the node holds a lock that is as high. So a liar who claims a lock and never shows it is simply not counted, where "adopt the highest" would wait for ever.

R8 holds back only the prepare. Folding it into R1's verdict would have been shorter, but a node that may not sign skips at once. Two such nodes of four would then race through rounds while their questions travelled.

A status already had its sender's lock round, in 0.3.0 too, and a peer already sent its certificate to one that lacked it. So over a direct link the node only asks again.
An `Answer` that goes round a cut has no lock, and its bytes are fixed. One new message, `Lock`, follows it. Without that, a wiped validator with one link never prepared, and a height that needed it did not end in ten simulated minutes.
Release 0.3 neither sends nor carries it, so among such peers that height waits for the cut to heal. Every later release does, and a node cannot make a peer of 0.3 sign what it has no code for, so that ends with their upgrade.

## What it costs

A validator with its record pays nothing. One under R4 pays only at the one or two heights that R2 does not clear, and only if those fail their first round.
It then asks once a round, and again each second, on the roll call's existing interval. About 150 lines and one message came, and nothing went, since no mechanism had this job.

## What is left

The third that reports may hold liars. A fork still needs restored and faulty validators to hold a third together, and now at least one of them must be faulty.

## The same idea widens R7

R7 ends a loss on a halted ledger. It used to count only validators that had voted for no block in any round of the open height. One failed proposal before a halt thus kept every new disk under R4 until the ledger resumed.
But a quorum that has left a round without a lock shows that nothing became final there. So R7 now counts whoever stands in the node's own round, has no lock, and has signed nothing in that round.

Spin finds that safe with two losses in turn over four rounds (6,183,373 states, too slow for `check.sh`, which has three). It forks if those with a lock count too (`LOCKED_R7`), and that takes the fourth round to show.
Release 0.3 also counts answers from earlier rounds, so it is still told only by the old rule.

[The bug remains](bugs/new-disks-in-a-halt-with-votes.md) while a halted ledger's round cannot end, or while it has a lock and no block. Both need lost votes or a third that is down.
[A loss after a failover](bugs/move-after-failover-never-resumes.md) is unchanged: two of four seats then have no memory, and one liar beside them could hide a final block.
