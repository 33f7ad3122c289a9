# Helpers, when most seats withhold

**The problem.** Helpers are small validators, because the large ones lead most and no quorum forms without them. But the smallest 114 of 150 seats hold only 28% of the power.
In the simulator, when they withheld shards, the p99 was 20 s and three quarters of the load went unsaved. The goal is 3 s.

    harbor-lab sim exam --seed 1 --validators 150 --placement far --adversary withholder --cheats $(seq -s, -f v%g 36 149) --phases calm:15s

Release 0.5.0 did doubt a helper that had failed. But it then turned to the next small one, which it had not yet tried, and a block tries about 15 of the 114.
It became wary only once a quarter of all seats were doubted. A single miss was forgotten in 15 s, and a new link wiped the record.

## Options

| Option | Why not, or why |
| --- | --- |
| Always draw by power | The largest would pass on 13% of all shards, 20 times its share. A model of 13 ledgers collapsed on that. Not built |
| Doubt alone, learnt faster | A minority needs 114 failures to be found out, and any faulty leader can frame the honest. Not built |
| Helpers send the leader a receipt | A withholder sends the receipt. Not built |
| The leader deals a part again when many ask for it | It would save the first round of an attack, and no more. Not built |
| **Small helpers while they work, and by power for a minute after they have starved a part** | It costs nothing when calm |

## How it works

- **Every validator reviews every part,** so a leader that seldom leads knows as much as any. A shard has about 0.7 s, even if its round ends sooner. The old rule counted a miss only in a part that had to be asked for.
  On real machines under load, 5 to 10% of nodes ask for something in each block, so that rule would have kept everyone wary.
- **A part is starved** if over a quarter of its helpers miss, or of its small ones. The second keeps leaders wary while parts come whole only thanks to the large.
- **Three culprits that still attend make a leader wary.** A region that is cut off also starves parts, but its validators miss the next block, which excuses them. So its return is not met with twice the bytes.
- **A wary leader draws by power,** one shard to each, at equal steps through the distances. That caps the largest at one shard of a part, and it is passed over while it is still sending. Collectors are drawn so too.
- **Culprits are left out for four minutes,** up to a third of the power. That is what carries a busy ledger, whose parts need more helpers than the power alone would give to honest ones.
- **A leader's word counts against a larger helper only in proportion to their power,** and clears a helper once a block. Otherwise small leaders could frame the large and wash their friends.

## Results

The simulator, 150 validators, the worst region's p99. What is left is the withholders' own turns, each of which is skipped.

| | 0.5.0 | Now |
| --- | --- | --- |
| 2,000 tx/s, seeds 1 and 2 | 20.0 s on seed 1 | 2.7 s; 2.5 s |
| 20,000 tx/s on eight cores and 1 Gbit/s, seed 1 | Not run | 4.2 s, with nothing refused |

At 20,000 the 36 honest validators pass on every shard, at up to 220 Mbit/s, and a block takes 0.57 s. So that row misses 3 s.

With only eight spare shards for a part of 13, a first draw starved 9% of such parts in a unit test. A wary leader now doubles all but the largest parts.

## What a minority can still do

- A faulty leader can feign a starved part in each of its turns, and so keep all leaders wary. Blocks then take 1.6 to 2.3 times their bytes on the wire, in place of 1.2 to 1.4, and the largest validators help. That lowers capacity where links are the limit. It was not measured.
- Withholders that also skip one vote are excused, and so cost a round for each 15 of their seats that are not yet doubted. By arithmetic that is eight rounds in four minutes.
- The simulator's withholder does neither. It drops or delays its messages at random.
