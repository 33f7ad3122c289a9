# Splitting the engine

**The problem.** `Engine` had 214 methods in 23 files, and 42 fields that every method could reach. Its packages held the easy pieces, and every decision that
touched two of them had ended up on the one type. A vote passed through about 35 functions. `e.height` appeared 152 times, so no code could
speak of any height but the current one. Congestion control, a separate signer and quick blocks would each have had to change most of those files.

## Options

| Option | Verdict |
| --- | --- |
| More files, or several types that each point to the engine | No cure. Everything can still reach everything |
| Parts that only return a list of effects, which the engine carries out after the turn, as in etcd's raft | Not chosen, by reasoning. A certificate would wait for the rest of the turn, such as a leader's cutting of a part. It also moves every message in time, so the simulator could no longer show that nothing else had changed |
| A goroutine for each part, as in Commonware | Not chosen. A seed would no longer fix a run |
| **Packages that take events as calls, name their height, and write to one outbox** | Chosen. Go forbids circles among packages, so the compiler keeps the parts apart |

[The architecture](../docs/architecture.md#inside-the-engine) lists the parts. Three choices made the circles go away:

- **Whether a height is already decided is a fact of that height.** Nearly every part asked the engine whether the node was behind. Package `standing` now writes that on the `Height`, and the rest need not know `standing`.
- **"May I act?" is apart from "how do I get leave to act?"** The first is `seat`, which most parts use and which sends nothing. The second is `recovery`.
- **The engine places a message before a part sees it.** Six handlers each used to check for early heights and rounds. That is now one function, which is also where quick blocks will choose among several heights.

One circle is left, as a callback. A skip certificate opens a round in the middle of the voter's work, and four other parts must hear of that at once.

## How it was checked

The simulator already folded every message and its time into one number. `BenchmarkFingerprints` prints that number for many seeds. In an exam, time passes
as a node computes and sends, so even two messages that swap places change it.

96 storms and 12 random exams gave the same numbers before and after. Those runs execute 88% of the statements under `internal/engine`. They do not reach
the closing of a retired ledger, which only the engine's own tests cover. Those passed with no change to what they assert.

The plan had been a dozen small moves. Any part that moved first would have needed a stand-in for the rest, so all moved in one commit. The expected hunt for a
changed fingerprint never came. It helped to know beforehand that two innocent questions have effects: `MaySign` remembers a yes, which later ends rule R4, and choosing
a peer advances a counter that all parts share. Both had to be asked exactly as often as before.

## Counts

| | Before | After |
| --- | --- | --- |
| Methods of `Engine` | 214 | 47 |
| Methods of the largest new part | | 30 |
| Places that write to a link | 3 | 1 |
| What a sender says of a message | Its lane | Its class, of five |
| Lines of Go, without tests | | About 1,130 more: imports, each part's list of what it holds, and the packages' opening comments |
| Timers, messages and markers | | The same |

## What it did not do

- **There are as many deadlines as before.** The 47 places that had seemed to set the alarm turned out to note deadlines, and one place already set the timer from the earliest. That stays, and a test now holds it. Fewer deadlines need fewer timing rules.
- The classes choose only a lane. Nothing is paced or counted by class yet.
- The engine still holds one height. `peerset`, `carry` and `voting.Tallies` each know one current set or round, and must change before several heights can be open.
- A `peerset.Peer` is still a record on which several parts write, and `peerset.Set` has 58 methods.
- The processor time of a real node was not measured before and after.
