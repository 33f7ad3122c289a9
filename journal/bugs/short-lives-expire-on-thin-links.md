# On very thin uplinks, some of a flood with short lives is accepted and expires

**Open.**

**Found by.** An independent tester (a model).

**How it showed.** Four real validators had uplinks of 500 kbit/s, on a busy machine. Most of the lost were accepted in the flood's first seconds. No transaction beside the flood was lost.

| Flood | Accepted and expired |
| --- | --- |
| 300 bytes, 20 s to live | Up to 101 of 1,402, in three runs of five |
| 16 KB, 25 s to live | 4 of 45, and 14 of 53 |
| 60 s to live | None, in two runs |

Release 0.4.0 lost 149 of 1,749 in one run of the first flood. In the simulator, 6 to 9 of 25 expire with 16 KB and 20 s. None does at 1 Mbit/s.

**Cause.** By reading, a door counts on its share of at least the smallest block, 32 KiB, in each period. Such links carry less, and a door learns that only from the flood's first blocks.

**Tried.** A door that starts from 16 KiB a second in place of 256 still let 1 or 2 of about 20 expire, in two seeds of four. It would also refuse more of every sound ledger's first burst, so it was not kept.
Left to try: count on no more than the uplink's measured rate, even where that is under the smallest block.

**Test.** `TestALedgerOnVeryThinUplinksSavesTheShortLivesThatItAccepts` is expected to fail.
