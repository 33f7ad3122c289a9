# A validator on a link of under twice its need is still banned

**Fixed:** see [ask one peer](../ask-one-peer.md), and [ask for nothing that is arriving](thin-link-depends-on-leaders.md).

Found by an independent tester (a model), who was attacking [the fix for thin links](thin-link-collapses.md). The report and its script were lost, and only the name and a hint remained.
It was found again on the real programs, with a proxy at which the validator's peers take turns.

**How it shows.** At 1,000 payments a second, with a `downtime_window` of 80, a validator whose downlink was 1.2 or 1.5 times its use was banned, among four and among seven. With twice its use, and blocks of 250 ms, it kept its seat.
With a window of 300 it kept its seat for the 200 s of each run, but missed up to 183 blocks in a row, and attended only now and then after that.

**Cause.** A log of all that it received showed two things.

- Before it takes its link for thin, it asks for one late block from carriers, neighbours, committers and by catching up. One block came eight times, and it fell over 20 behind.
- Once nearly level, it lets new parts in again while it still fetches. Each block then comes twice, and it falls back. It attends only within a block of the others, and hovers at two to five.

| Tried, at 1.5 times its use, one or two runs each | Outcome |
| --- | --- |
| While thin, only catching up asks for blocks, and it waits for any block that has begun | Two to six behind. It missed 131 in a row |
| That, and no parts until it is level | The same. It waited 2 s for blocks of which it had been sent only some parts |
| No parts for as long as its head is two blocks old | One to three behind. It missed 105 in a row |
| No parts ever again | One or two behind, with its link often idle, and it still missed 39 in a row. It could also never vote on time |

None was kept. Each would also slow every validator that has just caught up after a restart. A cure needs one budget for all the ways of asking, and a way to attend a block from its certificate alone.

**Test.** `TestAValidatorStaysLevelOnALinkThatItsPeersShare` showed the first cause, six blocks behind, and is too short for a ban.
