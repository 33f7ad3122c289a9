# Starting with a bad sector in an open segment

## The problem

A node with a lasting bad sector in its open segment or in `voted` [stayed down](bugs/bad-sector-bricks-node.md) until its operator moved the folder away.
An earlier cure set the file aside, and [was undone](bugs/passing-error-stops-ledger.md): an error of five seconds on three of four validators stopped their ledger for good.

That cure failed for two reasons. The files held the votes, so a node without them fell under rule R4. And it put a file back whole, which was impossible once the log had gone one block further.
[The signer](signer.md) has removed the first reason. A node that lacks blocks which it has signed now only waits for them.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Read the sector as damage, and cut the file there | Destroys the only copy of a block if the error passes |
| Set the file aside once the error has lasted some time | No time tells a loose cable from a dead sector |
| Set it aside, and swap it back if it heals | The cure that was undone |
| **Set it aside for good, and copy blocks out of it at every start** | It does not matter when the error passes, or how far the log has gone |

A file that is aside is never written. A segment is deleted only once the log holds all its heights in a sealed file. A journal is left to the operator, since its unread part could be of any height.

If the error strikes every holder of a block, the ledger waits, and nothing would make those nodes start again. So a node that has had no block for 4 s tries the pages that it could not read, and exits if one reads.
Copying into a running engine would save that restart, but would add a second way for blocks to come in.

## What it does not do

- A scan ended at a frame whose two heads are both unreadable, until [a later fix](bugs/bad-sector-hides-later-blocks.md).
- A passing error now costs a fetch of up to 512 blocks, where it used to cost a restart.
- The `votes` file of release 0.3 is not set aside, since it holds votes until its import.
- A node on a halted ledger tries up to eight bad pages every 4 s, for as long as the file is there.
- It was tested on `memdisk`, which fails as ext4 was seen to, and not on a failing device.

## Tests

`TestAPassingReadErrorOnMostValidatorsCostsOnlyARestart` demanded that the start fail, so it was replaced. `TestAReadErrorOnEveryValidatorLosesNoBlockAndEndsWhenItPasses` strikes all validators, and a lone one, and demands the same blocks afterwards.
`TestAnOpenSegmentWithABadSectorIsKeptUntilAllItsBlocksAreBack` tries each sector, with a power cut at each of the first eight changes.

About 380 lines came, with no message or marker. The one new wait uses the 4 s after which a ledger counts as stalled.

## What becomes of such a file

The node never changes a file that it has set aside, and reads it again at each start. It deletes a segment once it has all 512 of its blocks again.
You may delete any such file once the ledger is making blocks and the node has caught up.

If no other node has the blocks, the ledger waits. A node without new blocks tries the bad sectors every 4 s, and restarts if the error has passed.
If the error lasts on a ledger's only node, stop that node and put a whole copy of the file in place of the one that was set aside.

A start fails if the disk cannot rename the file. At first it also failed [once eight files of that name were aside](bugs/bad-sector-hides-later-blocks.md).
