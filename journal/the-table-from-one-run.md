# Where the time goes, from one run's files

The first such table for 150 machines was put together by scripts that were not kept. It also lacked three things: 30 machines had lost their traces in a restart,
nothing said why blocks were small, and its limits were worked out by hand for one kind of machine.

## One recorder beside each validator

`harbor-lab record` samples `/proc` each second, and every 4 s adds the nodes' traces to those that it has.

| How a trace could outlast a restart | Why, or why not |
| --- | --- |
| The node writes it to disk | A write for each block on every real validator, and a stored format, for the sake of a laboratory |
| The supervisor keeps it | The supervisor is killed too, and older releases could not be measured |
| **Another process asks now and then** | Chosen. It works on 0.5.0. A kill loses up to 4 s, and the report counts the blocks that are missing |

Each question brings a node's whole trace, of up to 4,096 blocks. That is small in a run of minutes, but by estimate a tenth of a core for 13 ledgers after an hour. A question with a first height would end that.

## The limits are measured

- **The rate.** Before its validator starts, each recorder times a batch of 1,024 signatures and SHA-256. The limit keeps the median machine's cores busy with one signature and 16 rounds for each transaction.
  On an Emerald Rapids that is 4.3 to 4.7 µs and 45 ns, or about 190,000 tx/s for each core. It leaves out the links, so no network reaches it.
  It takes today's signature check as given, and a node beats that when a few keys send most of a batch.
- **The waits.** Each recorder times TCP handshakes with every validator, which the kernel answers however busy the node is. The report plays each real block's leader through those distances,
  with the real stake, everything sent straight to all, and free computing. Seven validators in three namespaces, 80, 150 and 200 ms apart, had a p99 of 1,271 ms beside a limit of 1,208.
- **The clocks.** Virtual machines differ by tens of milliseconds, which is as much as a stage. Each recorder compares its clock with the first validator's, by the quickest of its queries. This has run only where all clocks were one.

## Why the last were last

The report takes the first cause that holds: a fault, distance, a host that stole a tenth of the cores, arithmetic or processor time 1.3 times the median's, and then the stage in which the time was lost.
These thresholds are guesses that only choose a label. The figures stand beside it.

## Many machines

`scripts/many-machines.sh` has no coordinator. The wide exam's proctor gives an exact start, but serves three load hosts and one schedule, and each run pays for a new network.
Here every machine works out one timetable from a start time, and the network stays up for the next command. The cost is a fixed gap of 30 s between loads.

It has run with seven validators and three load machines in namespaces, through a kill, a climb, single calls and the audits. **It has not run on separate machines.**
Each validator left about 8 KB for two ledgers and three minutes, so 13 ledgers for half an hour should leave under 500 KB.
