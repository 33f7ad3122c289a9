# An old home that looks sound (rule R9)

## The problem

[A record knows that it is a copy](signer-knows-a-copy.md) by its file's identity and times. Reading the code showed three old homes that pass that test.
Each was tried on real processes under load. Two validators of four came back old, a third was behind, and the only one with the newest blocks was down.

| The two old homes | Before | Now |
| --- | --- | --- |
| The originals of homes that were moved with `validator moved` | Saved blocks were replaced on both ledgers, within 4 s | They wait for the fourth, if the laggard has a block that the copies voted for |
| Backups of 0.3.0, put back by `cp -r` and then upgraded | The same | They wait, though the laggard stopped before the backup |
| Former hosts on 0.3.0, given their successors' keys and then upgraded | The same | They wait |

## One rule for every way of being old

Each earlier hole got a check of its own on the file system: identity, times, a label, a note for each key. Nothing on the first of these disks is amiss, so no such check can work there.
But the ledger itself is a witness. A certificate names its signers, so a block can show that a validator has voted past its record, however that record came to be old.

So a node that saves a block with a vote of its own, which its signer lacks, shows the signer that vote. The signer checks the signature, and the record is then lost. This also covers a rolled-back disk image, which had been listed as beyond notice.

Stopping the fork was not enough. The simulator found old reads with each of these parts left out:

| Part | Without it |
| --- | --- |
| A starting node reads its last 16 certificates, and takes a peer that answers from below its own vote for one under R4 | The old two answer before they have fetched anything. The laggard counted them as intact, and answered from block 10 when 15 was final |
| A node that comes under R4 says so again to every peer. Those under R4 drop its first answer | Four old validators of seven vouched for each other by their first answers |
| The signer stores the loss | After a restart the blocks were in the node's own log, and nothing was noticed |

The first of these was not in the plan. The guess was that the old validator is the only one who needs to know.

A node passes over the blocks that it starts with, since after `validator moved --forget` its log is full of votes that the record lacks on purpose.

| Other option, by reasoning | Why not |
| --- | --- |
| A command on the original that gives it up before the copy is made | The manual already says to delete the original. A host that has died takes no command |
| `validator moved` rotates the key | The old key still has the seat at the height where the original stands |
| The time at which the record was last read | A backup reads it too, and many disks do not keep that time |
| Peers remember a number for each of a validator's homes | A new message and a new file, to learn what certificates already say |
| Put every start under R4 | See the proof below |

The price is that a rolled-back image now waits as a restored home does. Among four validators it needs all three others.

## Homes of 0.3

Their files do not name themselves. The one check was whether the old journal had changed after it was written. It is now whether any of the home came after its node last used it:

- The journal or a signing key has changed after the journal was last written. 0.3 writes that at each start, so a rotation, which restarts the nodes, does not count.
- The folder's `lock` file is newer than its newest block. 0.3 never writes that file, but `cp -r` does.

Holding the keys to the newest block too would have been shorter. But every validator that had rotated during a halt would then wait for its operator.
Four validators that had all rotated, and a lone one, were killed and upgraded at once, and none was taken for a copy.
Keys on a volume that is made anew at each start do count as one, once.

## What cannot be noticed

Take validators A, B, C and D. D stops at height 10, and then B and C stop. Two stories follow.

1. A dies for good. B, C and D start again.
2. Copies of B and C are told `validator moved`, and save blocks up to 20 with A. Those three stop. The originals of B and C start, and so does D.

Reading a disk need not change it. So B, C and D have the same disks in both stories, and get the same messages, and any program does the same in both.
In the first only one validator of four has failed, so they must go on, and make a block 11. In the second that is a fork, as a run on real processes confirmed.
A rule that waits there would stop a ledger whenever two validators restart while one is down. [Rule R10](rebooted-validators.md) later took that price for machines that have rebooted.

So R9 needs a witness: a validator that is up must hold a block whose certificate has the forgotten vote. A certificate may leave out a third of the power, so one block need not be enough.
Only a signer that is in one place, and is not copied, has no such limit.

The same holds for a home of 0.3 that was given a key and started on 0.3, since it then looks like one that has rotated. Release 0.3 would have forked at that start anyway.

## Found on the way

Of about 500 fresh seeds, two failed, and neither for R9. After these two changes, 700 more passed.

- Seed 742814375181065 panicked, also without this change. A node skipped a round, fetched an old block that shrank the set, and then checked the paths to seats that were gone.
  Clearing those seats at each certificate did not help, since an old block does not count as progress. They are now used only with the set that they are of.
- In seed 7583846661820691 most clocks ran 8 s ahead and stamped a block. A node with a true clock said that the block was ahead, and the check excused only a clock that was set back.
  It now also excuses a stamp that a fault's clock had reached, if that is still an allowance ahead of the node's.

## What went and came

No marker, timer or peer message came, and none went: the checks on files are still needed where there is no witness. One request to the signer came, and one bound, the 16 certificates.
R9 is about 140 lines, and the check of older homes grew by about 60.

## In the model

At first R9 was left out of Spin, since it only takes permissions away. But that says nothing of whether it takes enough. [The signer's model](../internal/consensus/model/README.md#the-signer) now rolls back two records of four, unnoticed.
Each passes for intact to the other for good, which is worse than the code allows. That is safe over one height and two rounds. It forks if a validator keeps what its answers had cleared,
if the signer does not store the loss, or if the certificate names only one of the two.
