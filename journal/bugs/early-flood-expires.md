# After a flood met a restart, blocks stayed tiny and most accepted payments expired

**Fixed.** An independent tester (a model) found it.

**How it showed.** Four nodes restarted on links of 4 Mbit/s, and were at once offered 32,000 payments of 790 bytes with 110 s to live. In one run 14,851 of 18,402 accepted ones expired, and the median block held 26.

**Causes.** There were two.

1. The first trial of the uplink queued behind the flood, and read 5 to 11 KB/s for 500. Parts then became too small for another trial, so the figure stood.
2. One block of 324 KB, which took seconds, opened each door to 8 MB. The door's other limit went by a window that no trial had yet lowered.

**Fix.** A burst is now large enough for a trial if it would take a sixteenth of a second at the present limit. A node holds at most 2 MiB, or eight times a recent block.

| Change | The tester's script |
| --- | --- |
| A narrower door until the first trial | 7,887 of 12,299 expired |
| That, and trials on small bursts | Right once, and once 4,538 of 21,314 expired |
| Trials on small bursts, and the limit on what a node holds | Right twice |

**Tests.** `TestALimitThatIsTooLowIsTriedAgainWithSmallBursts` and `TestOneBlockOnASlowLinkOpensTheDoorOnlyALittle`.
