# The signer: a validator's memory, apart from its node

## The problem

Six known bugs had one cause. What a validator had signed was remembered in the node's data folder, which is what gets wiped, moved and restored.
Every node also held the key to every ledger. In a trial, a builder's handler signed two conflicting votes on the provider, and its validator lost 5% and was banned.

A stand-in signer in the simulator showed what must be remembered. Two of four nodes were restored, a third was behind, and the fourth was down.

| The signer remembers | Forks in 40 seeds, backup 5 blocks old | 1 block old |
| --- | --- | --- |
| Nothing | 40 | 39 |
| Position and votes | 0 | 39 |
| Those and the lock | 0 | 0 |

With the older backup, nodes still served stale reads in all 40 runs, and in 39 a node halted. In the one that was inspected, it took its own old vote for a twin's.
So a node now starts by asking for the signer's memory. It neither answers nor takes part below that position, and it counts the remembered votes as its own.

[Consensus](../docs/consensus.md#the-signer) has the rules. [How a copy knows it](signer-knows-a-copy.md) and [the hosting](signer-in-the-supervisor.md) have their own entries.

## How much to verify

A signer that believes its node can be pushed to height 10^9, and is then silent for good. But each certificate that it checks is one that the node has checked already,
and some runs have 1,950 nodes on one machine. Only the last row was built.

| Option | Certificates checked for each block | Verdict |
| --- | --- | --- |
| Believe the node | 0 | A hostile node silences or unlocks it |
| The parent's commit before the prepare, and the lock before the commit | 2 | Simple, and both checks delay a vote |
| Only a third of the parent's commits | 1.5 | A third's commits do not show that a block is final |
| **Prepare without proof, and check the lock** | 1 | The lock also proves that the height before is over |

The prepare is then an early vote. It leaves position and lock alone, so a hostile node gains one wasted round by it. [Quick blocks](quick-blocks.md#the-signer) will need early votes anyway, and the record's list of them has room for a parent's hash.

A signer that moves on a commit certificate keeps it and hands it to the next node. Otherwise a node could show the only copy and then lose it, and the signer could never help to decide that height again.

## What a block costs

| For each block | Before | Now |
| --- | --- | --- |
| Flushes | 3 | 4 |
| Flushes in sequence | 3 | 3 |
| Certificates that the signer checks | 0 | 1 |
| Requests to the signer, if the validator does not lead | 0 | 2 |

`BenchmarkCalmBlock` has 150 equal validators, so its lock has 101 signatures. One profile on a busy AMD EPYC gave 0.93 ms of processor time a block:
0.41 for the lock and 0.39 for the two writes. One of those writes replaces the node's own. The connection is not in that figure.

The simulator's exam charges for flushes, but not for the signer's check or its connection. These are the p99 of the farthest region, from `harbor-lab sim exam`.

| Phase | Before | After |
| --- | --- | --- |
| Calm, mean of six seeds | 1,335 ms | 1,335 ms |
| One validator's disk does 40 operations a second, one seed | 1,351 ms | 1,423 ms |

So the fourth flush shows on a very slow disk. In one seed of seven, the p99 after a thaw rose from 1,439 to 2,047 ms. That was not traced.

The two copies of a record lie in one file, so they share a flush. Writes take turns between two places, so a torn one leaves the record before.
They overwrite pages that exist already, where the old journal grew with each vote.

## Tracing sets

The signer trusts one set, and believes a header if over a third of that set has signed it. The node shows more only when the signer refuses:
first the lock's header, then the parent, then headers from its log by halving. The host's checkpoint, and its proof that a set is liable, serve too.

I guessed that the log would always have those headers. The simulator, whose signers get no help from a host, showed otherwise twice in the first 700 seeds.

| Seed found | Fix |
| --- | --- |
| A standby had pruned the headers by the time that it got a seat | A node that does not vote shows its signer each set that the last one cannot vouch for |
| A node started from a snapshot, and its signer stood at the genesis | The node passes on the steps by which it came to trust that snapshot |

## Other mistakes on the way

- The first try of a request leaves out the parent, to save bytes. For a closing, no parent means the genesis, so no ledger could be closed. An existing test caught it.
- The signer makes a new file at each start. On a full disk it then could not vote, though its old file had room. It now falls back to that file.
- A node whose data was rolled back found its own prepare in a certificate, and sent that again though it no longer kept the block. One seed of the first thousand showed it.
- The first Spin case with two restored records was expected to be safe, and forked. Both had committed a block that no other validator had saved, and R4 cannot give back a lock.
  [That limit](lost-disks.md) had only been reasoned before. [Rule R8](restored-locks.md) has since closed it.

## The known bugs

| Bug | Now |
| --- | --- |
| [Two restored backups fork](bugs/two-restored-backups-fork.md) | Closed. Its test used to stop at a stale read. The new one forks on 0.3.0, with backups of one block and of five |
| [Rounds race under R4](bugs/restart-on-one-link-races-rounds.md) | Closed. A node under R4 holds its skips like any other, unless the ledger has halted |
| [New disks in a halt](bugs/new-disks-in-a-halt-with-votes.md), and after a failover [no resuming](bugs/move-after-failover-never-resumes.md) or [closing](bugs/move-after-failover-never-closes.md) | Gone if the record survives. If it is lost too, nobody knows what it held, and those entries show why no rule may guess |
| [A bad sector](bugs/bad-sector-bricks-node.md) | Survived in the record. In the node's open segment or `voted` it still stopped the start, until such files were [set aside](setting-files-aside.md) |

## What it does not give

- R1 to R8 run in the node, since peers answer unsigned over its links. A signer that has lost its record therefore relies on an honest node until R4 ends.
- The signer runs no block. With hostile nodes on a third of the power, it can be led to a false set. It still signs nothing twice.
- A lock outlives its block. If every node that holds a locked block is wiped, the ledger waits until operators [abandon it](abandoning-a-block.md).

## What went and came

No timer and no peer message came. The two marker files went, as did the node's keys and its record of commits and skips. One threshold came, the [5 s](signer-knows-a-copy.md) within which a file is written again.
The old signer and its pen were 530 lines without tests. The signer is about 1220, the node's side of it 490, and the keeping of voted blocks 420.

## What a hostile node can do

| A hostile node | |
| --- | --- |
| Cannot get two conflicting votes, or any signature for another ledger | Always, unless the record has been lost. Then the node applies R1 to R8, since peers' answers come unsigned over its links |
| Cannot make the signer give up its lock, or push it past the ledger's position | While the validators that are faulty or have hostile nodes hold under a third of the power |
| Can stay silent, and can vote for an invalid block | The signer does not run blocks. A program that a quorum runs decides what its own ledger's blocks say |
