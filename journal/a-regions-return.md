# A region's return, with 13 ledgers

## The problem

[The window](block-window.md) cured a region's return in the simulator and on one ledger. With 13 ledgers on 150 machines, the other regions' users waited 3.7 s
at `e8d1dbc` and 6.0 s at `8a7a039`, where `0438178` took 4.0. The simulator gave 1.9 s for the same case, so each cause below was read from the machines' traces:
every block's stages at every node, laid out by the second, and which validators prepared late.

| What the trace showed | Cause |
| --- | --- |
| One height lost 2.4 s in two rounds, while the returning region was still ten blocks behind | Its leaders had links and were asking for blocks, so they counted as present. Each cost a full wait. While they were cut off, each had cost nothing |
| Blocks carried 63,000 transactions a second, 2.4 times the usual. One to three large validators then prepared 1 to 4 s late | The window counts a node's jobs, about 0.45 of a core, and the machine did 1.57. While a third is away, a quorum needs every large validator, and those also lead most |
| The returning users' fresh payments were refused, and then waited as a backlog | A leader that held a backlog reported no spare room, which shut every door |

## What was tried

The simulator's case is `--validators 30 --ledgers 6 --cores 1 --placement far --phases calm:10s,region-cut,region-return`, where the machines are about two thirds full
when calm. Figures are the others' p99 on the worst ledger, over three to five seeds.

| How much a backlog may take | Simulator, s | 150 machines, s |
| --- | --- | --- |
| Seven eighths of the window | 8.6 | 3.7 |
| The leader's own share of its cores; two thirds of that | 5.2 to 9.1; 3.2 | |
| Half of that share | 1.6 to 2.5 | 6.0 |
| An eighth of the window, whatever is fresh | 2.9 to 20 | |
| Up to a quarter of the window, or a quarter of what is fresh | 2.0 to 13.7 | |
| **Up to a quarter of the window, or an eighth of what is fresh** | 1.7 to 2.0 | 2.4 |
| **The same, and an entry node sends its backlog once a height, by its share** | 1.4 to 2.8 | See [the final runs](release-at-full-size.md) |

The last two rows include the other two cures: a validator that says it is behind counts as gone until it attends, and spare room ignores a backlog. On machines their own gains
were not told apart. In the simulator the second brought the region's own users back in 7 to 8 s, from 13 to 27. The row before the last was unstable: over ten other seeds it averaged 3.6 s, with single
runs of 13 s, because every entry node sent its whole backlog to every coming leader.

A quarter of the window closes a loop, since the window follows what a quorum offers and falls when those machines fill. A fixed eighth does not, because the window has a floor.
The leader's own share does not either: a fast leader never feels the slow voters.

**The price** is that a backlog drains slowly. What a region's users sent in a cut of 20 s took 17 s to clear, and now takes about 26. A ledger that is over a quarter full gains only an eighth.

## A later round's block

When 30% froze, a later round's leader ended its block before the waiting transactions had reached it or been checked, and those then waited a whole block more. [Short blocks](short-blocks.md)
had deleted the wait for them, which gained 20 ms on one ledger. It is back, at 70 ms, with twice that for the next height and 100 ms for checks that are under way. The least share of the cores
doubled too, so that such a block can hold all that has waited. Together these took the simulator's worst freeze from 2.9 to 2.4 s, and the machines' from 3.5 to 1.7.

## Wrong guesses

**That the simulator could set the constant.** It charges for jobs and messages, and the machines pay as much again for the kernel and their tunnels. Half a share was safe there, and 2.4 times the load here.

**That a validator which has just caught up should pass its own turn.** It did so only once it had reached that height, and the turns that cost were those it had not reached. The rule gained nothing, and is gone.

**That the TLS handshakes were the cause.** About 1,400 a machine cost the first two seconds 200 ms a block, and no round.
