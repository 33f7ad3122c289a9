# A validator on a link of twice its need fell ever further behind

Found by an independent tester (a model), who was testing the core. The last release has it too.

**How it showed.** At 1,000 payments a second, one of four validators had a downlink of twice what it used. With no fault at all it got 28 blocks further in 102 s, and was banned.

**Cause.** Counting its bytes by kind of message showed two things. A block that was a little late was asked for again from carriers, from committers and by catching up, all at once: over five
copies of one block, each of which made the next later. And once far behind, the node was still sent every new block, which it dropped and fetched later. A node that was behind also never told a carrier that it had left.

**Fix.** In `internal/engine/thinlink.go`. Two blocks behind, a node leaves its carriers, and only catching up asks for blocks, within its budget. After a second at over 2 s of blocks behind, it sends `Spare`,
and gets no new parts until it is nearly level. For two minutes from then it gives a decided block until 2 s after it was due, and seeks no carrier for a leader that it has just heard.
The first two go by the word of over a third of the power, and the last follows only from them.

| Tried, one run each | Blocks behind, at most | Outcome |
| --- | --- | --- |
| Nothing | 73 | Banned |
| Ask for nothing while parts still arrive | 30 | Banned. Carriers went on sending copies |
| That, leaving carriers, and `Spare` beyond eight blocks | 17 | Banned. A leader that drips parts could also have held the node back for minutes |
| Only catching up from two blocks behind, and `Spare` from 2 s | About 10 | Banned. It came level, asked for copies, and fell behind at once |
| That, and a bounded wait for two minutes | 10 | Level after 25 s, and kept its seat |

The timers are new, since no existing one told a thin link from a leader that withholds. Only falling behind does.

**Test.** `TestAValidatorCatchesUpOnALinkWithLittleToSpare` fails without the fix, eight blocks behind on a link of 1.3 times its need. Its link keeps all messages in order, so it does not show the copies. Only the tester's script, on real TCP, shows those and the wait.

**Cost.** Nothing for a node that keeps up. For two minutes after any catching up that took over a second, a validator is up to 2 s slower to repair a decided block or to find a carrier, and may lose a turn by that.
On a thin link it still falls a few blocks behind now and then, and each fall that outlasts a second renews the two minutes. Larger sets, other ratios and thin uplinks were not run.
