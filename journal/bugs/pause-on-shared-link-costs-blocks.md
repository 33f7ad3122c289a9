# A short pause on a nearly full link costs many blocks

**Status.** Open. It is what remains of [the stall on a shared link](stall-keeps-link-full.md). The ledger recovers by itself.

**Found by.** The set-up of a script by an independent tester (a model).

**How it shows.** 52 real validators shared one link, which was narrowed to 1.5 or 2 times their need. In five of nine runs, that cost 11 to 18 of the next 20 blocks.

**Cause.** The first guess was the searches for a carrier: a leader's part is a little late, and everyone asks four peers for it. 31 engines behind one queue show that those add only a little. The link stood still once, for 200, 400 or 700 ms:

| The link, over the need | Blocks lost of the next 20 | With no search but on evidence of a cut |
| --- | --- | --- |
| 1.5 | 16, 13, 14 | 14, 10, 7 |
| 1.8 | 10, 8, 8 | 8, 5, 4 |
| 2.1 | 7, 3, 3 | 3, 3, 3 |

In the worst of these, searches and their answers were about 3% of the bytes. The pause outlasts the patience, so the round is skipped. Skips, their certificates, and the questions about them then take several times a block's bytes,
and rounds 1 and 2 fail in that queue. Patience [grows only after two late samples](../lateness-makes-no-traffic.md), which take seconds to come.

**Tried.** To search only on evidence, as in the table. It was not kept: it cures little, and the kernel's evidence comes too late for a brisk round.

Among 52 engines, a pause of 400 ms brought 938 certificates of skips in the next 3 s, which alone is 92% of the link. Four collectors send one to everyone in each round, and each node passes it on to up to eight who have asked.

**Left to try.** Fewer copies of certificates: in the worst second, each validator was sent about a dozen of one skip's. Or to tell a queue from a dead leader before skipping, by whether other links are late too.

**Test.** `TestAShortPauseOnASharedLinkCostsFewBlocks` is expected to fail.
