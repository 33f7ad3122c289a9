# The bound from a relay's start to the penalty

The goal is a penalty "within a bounded number of provider blocks once a relay is up". The manual gave only the part from the ban on.

| Step | Blocks | Held by |
| --- | --- | --- |
| From a relay that reaches both ledgers to the ban | 3 | `TestRecordedEvidenceBansWithinThreeBlocksOfTheRelaysReturnAndSlashesFiveLater`: real engines in the simulator, at eight moments of a block |
| From the ban to the slash | 5 | The same test |
| To the end of the sweep | One more for each 4,000 holdings | `TestTheBanAndTheSlashFollowARelaysStartWithinThePromisedBlocks`: the real relay on the ledger harness, also for a halted and a retired consumer |

The simulator's bans took one block or two, depending on whether the next was already open. The third allows for a delivery that just misses its leader. Both tests passed before the relay's other fixes: the bound held, but nothing said so.

No number holds without conditions. A faulty leader may leave evidence out, a flood shares a block's room, and a relay's wait for a frozen node is in seconds. So the promise names each of these as an addition. No test measures those additions, and none runs the real relay on real engines against the bound, since that would assert on speed.
