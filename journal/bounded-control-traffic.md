# Bounded control traffic

[A later entry](cuts-and-dead-leaders.md) mends the slow one-way cuts and the slow rounds that this change caused.

Harbor answered a delay with more messages. On a busy host a node sent 12 to 15 a second in calm, and 70 after a hiccup: 23% statuses, 21% skips, 19% for carriers and 16% echoes.
No link had been cut. [Earlier patches](skip-storms.md) trimmed these, but a skip still went from all to all, and a timer still set off searches and polls.
In a storm of restarts, passes over the whole set after every message also took 11.5% of the processor.

A prototype showed that removing these cures the hiccup: 300 real nodes went from 0.28 to 0.98 blocks a second. But it raised the p99 of a freeze from 1.78 to 2.09 s, took any
head under 10 s old as proof that a node was current, and learnt of cuts from the simulator itself. This entry is about doing it without those three.

## What changed

| Before | Now |
| --- | --- |
| Five questions were answered by a pass over the set after each message | Each answer is kept until a link, a status or an echo changes it |
| A skip went to everyone | It goes to the leaders of this round and the next four. They send everyone their own skip, and the four also the certificate |
| Whoever was silent through a skipped round counted as dead, so those who had not skipped sent everyone a status | Only those five leaders are expected to speak |
| A lock went with a skip to nine peers | To the next leader |
| A skip started an inquiry, which asked wave after wave until a third had answered | Only a broken path starts one early. It asks three waves at once at most, and then one a second |
| A node that had given up a round polled eight peers a second, and after 4 s a quarter of the set | Eight a second, after 4 s |
| Eight peers carried a skip to each leader whose own had not come | Four, to each leader whose path is broken |
| An overdue leader set off a search for a carrier | It takes [evidence of a broken path](../docs/peer-protocol.md#a-way-round-a-cut) |

The evidence comes mostly from the kernel. A slow or frozen process's machine still acknowledges bytes, and a cut one's does not. `TCP_INFO` says whether bytes are outstanding, and since when.

## What each change gains

All figures are simulated unless they say otherwise. In the hiccup, 15 validators with three ledgers share 0.3 of a core each, and all freeze for 2 s. The figures cover the 15 s from then,
so 0.87 blocks a second is the best possible. They are means of eight seeds. Each row adds to those above it; the changes were not also run alone.

| Build | Blocks a second | p99, s | Skips a second a node | Statuses | For carriers |
| --- | --- | --- | --- | --- | --- |
| No passes over the set. The simulator does not charge for those, and two seeds gave the same figures as before | 0.59 | 10.2 | 4.4 | 4.7 | 1.6 |
| Collected skips | 0.59 | 10.0 | 4.2 | 4.5 | 2.0 |
| Polls and carried skips only for a broken path | 0.82 | 5.8 | 0.7 | 1.7 | 0.9 |
| Searches only for a broken path | 0.85 | 5.2 | 0.6 | 1.4 | 0.2 |

Collecting gains nothing among 15, where five are leaders. Among 150, a freeze of 30% cost each node 35 skips a second and now costs 2.2. A region that is not heard cost 62, and now 8.7.
The prototype's changes were run alone, on 300 real nodes after a blackout: collected skips gave 0.75 blocks a second, no polls 0.83, and no searches 0.29, against 0.28 to 0.38.

## What it costs

These are means of the worst region's p99 in ms, among 30 validators in three regions, over 24 seeds.

| Case | Before | After |
| --- | --- | --- |
| Calm (eight seeds before) | 1,302 | 1,315 |
| 30% freeze | 1,518 | 1,527 |
| Three leaders in a row freeze | 2,336 | 2,223 |
| 30% withhold (before the last changes to searches) | 3,197 | 3,179 |
| The cable between two regions is cut | 1,734 | 1,799 |

A cut cable thus costs about 65 ms more, since evidence takes a round trip. Five of its 24 seeds are over 2 s, and the worst is 3.3 s against 2.9 before.

Among 150, with one seed each and before the last change to searches, the p99 was as follows. Users inside a region that is cut off are left out while it is.

| Fault | During it, ms | After it, ms |
| --- | --- | --- |
| 30% freeze | 1,471 | 1,295 |
| 30% are killed | 1,405 | 1,258 |
| A region is cut off | 1,270 | 1,540 |
| A region is not heard | 1,534 | 1,495 |
| A cable is cut | 1,377 | 1,336 |

Ten real validators, five of them on 0.3.0, kept a block a second and saved every payment while three were frozen. So did they after the upgrade, and while half of one node's connections
dropped all packets. That node rode for three rounds.

## The bound

`TestNoFaultMakesEveryoneTalkToEveryone` runs 50 validators with even stake. With `-census 150` a node sent 11 control messages a second through freezes and restarts, 16 in a stall and 30 through cuts, besides echoes.
At that size the case of cuts fails: the median node sent 101 in its worst second, and may send 100. In an earlier count, most were skips being carried. The test leaves out each link's first second.

## What went wrong

- **Collecting costs a crossing for each further dead leader.** Three frozen leaders went from 2,308 to 2,421 ms. But the wait for a silent leader allowed a whole round trip, where its skip needs one crossing. Halving that won the time back.
- **Acknowledgements prove only one direction.** An independent tester (a model) let six of 13 validators send no data to six others, while bare acknowledgements passed. The deaf side saw a sound path, and gaps were 4.4 to 9.8 s, against 1.9 to 3.5 with 0.3.0.
  So a leader from whom nothing at all has come is still sought by a timer, once a round has been skipped or a cut found. Gaps are now 2.1 to 3.5 s, and the hiccup is unchanged. A cut of that kind may cost one round before it is found.
- **Counting found a flood that reading had not.** A stuck peer's question stayed open for the whole height, so the end of a stall had each of 50 nodes send 54 certificates in a second. Questions now end with their round, and among 150 it is 17.
- **Skips also cleared the mark of a validator that had been behind.** Without them it would have counted as gone until a block showed it. The certificate's signers are now cleared.
- **A test of twins had passed by luck.** A node that had stopped for its twin trailed by two blocks at four heights in ten, before this change too. It waited like a voter before it fetched, and learnt a longer patience from its own wait.

## What was not done

- **`Spare` stays.** [A thin link needs it](bugs/thin-link-collapses.md), and only nodes that lag while the ledger goes on send it. Nothing was tried in its place.
- **Echoes still grow with the set.** If every node of a stalled ledger has a reader, each asks a third of the set every 5 s. That is about 13 messages a second among 150.
- **A halted ledger's packet** still goes to everyone from each node whose round is stuck.
- **A restart costs six statuses for each link.** The question that a node sends everyone once it has caught up also tells them that it no longer trails, so it stayed.
- **A status still costs a pass over the set,** and so does each message while a validator is under R8, or while those who skip and those who are gone may just make a third.
- **No proof that a third has skipped is sent.** A live leader's own skip passes that on. On a halted ledger, where no timer runs, it spreads only by repeats and polls.

## The count

The product gained about 320 lines, and no message. Three timed triggers went: the inquiry after each skip, the poll after giving up a round, and the search for a late leader in a calm round 0.
So did one duration, the allowance for a part that overtakes the greeting, and the constants `pollSteps` and `lockHolders`. Three durations came: `AckDelay`, the wait before the path is tested, and the gap between looks at it.
So the number of durations did not fall.

## Slower than 0.3.0 under two faults at once

On real processes, with 30% of the power dark and one-way cuts among the rest, the longest gaps were 4.2 to 5.1 s, against 1.9 to 2.1 s on 0.3.0. That is three runs, one of them after the last change to seeks. The cause is not traced.

## Who still speaks to everyone

A network that answered delay with many messages would add to its own load, and not recover. So a validator that waits sends to a fixed number of peers, whatever the size of
the set. Only leaders and collectors speak to everyone. These are the exceptions:

| Message | Goes to | When |
| --- | --- | --- |
| `Echo` | A third of the power, once in 5 s | A client reads from the node, and no block has come for 5 s |
| `WantWhereabouts` | Everyone | A client wants a proof that no block can give |
| `Status` | Everyone | A link is new, or the node has caught up since its start |
| `Spare`, `Late` | Everyone | The ledger goes on while the sender lags, which under a third of the power can do at once |
| A packet, in a `Forward` | Everyone | The ledger is halted, and the round that should take the packet does not end |

`TestNoFaultMakesEveryoneTalkToEveryone` in `internal/lab/sim` holds the simulator's nodes to a bound through freezes, restarts, cuts and a stall.

When a third of the power is down, every other validator's skip is needed, and one that is more patient than the rest would hold up the round. So half a patience after
a third has skipped, a collector sends those skips to whoever is still missing. It does that once in a round.
