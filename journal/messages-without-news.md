# What an idle ledger's messages cost

**The problem.** Among 150 machines an idle ledger took 31 ms of a core each second. Two suspects were named: each message gives about 25 parts of the engine a turn, and certificates are verified under the engine's lock.

**A profile** of 40 idle validators on loopback, on an Intel Xeon (Emerald Rapids), has no peak. A node took 3.3 ms a second.

| Part | Share |
| --- | --- |
| Signatures of certificates, under the lock | 12% |
| Those of the attendance and of packets, in jobs | 8% |
| The parts' turns, with the real work that they start | 12% |
| Of that, asking each link whether a message is arriving | 3% |
| System calls | 19% |
| Go's scheduler, without its system calls | 5% |

The simulator counts for 150. An idle block costs the average node 31 messages each way: 17 votes, 6 shards, 4 certificates, 3 signs of life and the proposal.
Of its 45 KB, 23 are certificates and 19 the attendance in shards. The median node sends only its 17 votes. A collector takes in 300 votes a block, and the leader sends 650 messages.

## What changed

- **A shard, vote or certificate that changes nothing gives no turns** (`engine/news.go`). The engine compares seven facts before and after the message. While anything is overdue or awaited, every message gives turns as before.
  The first version left out double votes, so their evidence waited for the next event, and a test caught that. The gain is at most 9% of an idle node, which is less than the noise on this machine, so it was not timed alone.
- **The links count those with a message under way,** so when there is none, asking all 149 takes no lock.
- **A node keeps four questions of stuck peers, not eight.** As a cut healed, it sent every certificate of the round to each, which was half of all its messages.
  Among 50 validators the median node's worst second was 72, 76, 79, 81, 83 and 110 messages on six seeds, and is now 68, 73, 74, 77, 92 and 94, with other changes in between. The test's bound is 100.
  To close a question with its first certificate gave 66 to 88. But a late validator behind a cut then lost its seat, since it gets the commit certificate by that same question.

## What did not

**Certificates stay under the lock.** The two of a block hold it for 0.4 ms among 40 validators, and by arithmetic 1.5 ms among 150 of even power. Nothing that matters waits behind that: the next vote needs the very certificate.
A job would add two hand-overs to each block's critical path, and the second collector's copy would have to wait for the first or be checked twice. That was reasoned, and not built.

**Seven collectors stay.** Votes are over half of an idle ledger's messages, and five collectors would save an eighth of all. But a region of a quarter of the validators would then have one, whose failure costs a crossing. The cure for an idle ledger is to make no blocks.
