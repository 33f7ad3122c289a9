# Lost disks

R1 and R2 trust a quorum's answers, and an empty disk answers "I have signed nothing". That is true at a launch and false after a wipe, and the folder
alone cannot tell which.

**The node is told by its home.** At its first start it writes `whole` in its data folder, and then a marker beside its keys. A marker without
`whole` is a loss. `whole` is written again once the node has flushed a block at a height that the others cleared, so a restart in between changes nothing.
A home from an older release has neither file, and gets both at its next start. The markers are written at the start and not at the first block, so no vote comes before them.

**Rule R4.** Such a node needs over two thirds of the other validators' power. Every group that passes this, together with the node, is a quorum, so the rule only takes permissions away.

| Option | Two wiped of four, one behind | One wiped, one down | Wiped founder | Verdict |
| --- | --- | --- | --- | --- |
| Count every answer | Fork | Goes on | Fork | The old rule |
| Count no wiped node, and keep the full quorum | Waits for ever | Waits | Safe | Two answers can never be three |
| Also ask the checkpoint's set | Fork | Goes on | Fork, if the checkpoint is old | Misses both |
| Peers say that they are wiped, and intact ones must hold a third | Waits for the fourth | Goes on | Safe | Best, but the first message on a link cannot grow without a new version of the links |
| Leave itself out (R4) | Waits for the fourth | Waits | Safe | Chosen |

Only the first and last rows were run. The others are by reasoning.

Spin finds no fault in 3,659,069 states when two of four lose their disks at once (one height, two rounds), and a fork without R4.

**A cost during an upgrade.** A wiped validator [waited for an older program that it could not reach](bugs/wiped-node-behind-cut-among-old.md), until rule R6.

**Later,** peers could say that they are wiped after all, and the fourth option was added to R4 as [rule R5](bugs/known-27-wiped-old-set-vouches.md).

**What R4 does not give.** The two have also forgotten their locks. If they and a third have committed a block that no survivor has flushed yet, they can
help to certify another in a later round. That is by reasoning: a search with three rounds did not end in 280 s. So a validator that lost data still counts as faulty until it has recovered. [Rule R8](restored-locks.md) later gave the locks back.

## The promise in full, in release 0.4.0

- **A node cannot make its validator double-sign,** even if it runs a hostile program, while the signer has its record.
- **Restoring homes from copies forks no ledger,** however many are restored at once, if no validator is faulty. The ledger keeps every saved block, or it waits.
- **Beside faulty validators, one that lost its signer's record counts toward their third for a while,** because it has forgotten what it voted for. So does one whose
  record was restored from a backup. That lasts until it has flushed a final block at the highest height that it had voted in. If two validators' recoveries
  overlap, both count until both have done so. So replace or restore homes a few at a time, and let each validator vote again
  before the next. A crash or a power cut loses no flushed data, and does not count.
- **A validator whose record is missing or is a copy does not vouch for itself.** It signs and answers only once over two thirds of the other validators'
  power has answered it. So among four equal validators it waits for all three, and with one restored and one down the ledger waits too.
  Nor do such validators vouch for each other: if they hold over two thirds of a set, present or past, they wait for a later set or for their operators.
  A disk that was rolled back whole, or the original of a home that has run elsewhere, is noticed only by a block that holds its later vote.
