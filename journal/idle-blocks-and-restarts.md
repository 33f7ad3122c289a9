# Idle blocks and restarts

There were two goals, and both are missed. An idle node among 150 should take 5 ms of processor time a second. And a host that is three quarters full should keep 0.9 blocks a second while a fifth of its validators restart.

These are single runs on a 32-core AMD EPYC (family 25). Other work of this release, quick blocks included, lies between the two builds.

| `scripts/one-machine.sh busy`, ms a second | `20d89807` | `60eac860` |
| --- | --- | --- |
| An idle provider node | 9.8 | 8.9 |
| A supervisor with two signers | 6.6 | 5.9 |
| A consumer's node at 2,000 tx/s | 44.9 | 46.2 |

With 300 nodes, of which 60 restart, two runs kept 0.80 and 0.84 blocks a second. Earlier runs of `20d89807` gave 0.70 to 0.80. In the two runs beside these it scored 0, though its consumer made blocks, and that was not traced.
`scripts/one-machine.sh restarts`, with 1,950 nodes, was not run again.

## Where an idle node's time goes

This is from `perf`, for provider nodes among 150 with uneven stake, on four shared cores.

| Work | Share, % | Now |
| --- | --- | --- |
| Checking votes' signatures | 12.5 | |
| Go's scheduler and monitor | 12 | The timer no longer fires for deadlines that were met |
| Answering the supervisor and its relay | 9 | A relay waits for the provider's next block only after a turn, and not at every block |
| The engine's turn after each event | 8 | |
| The collector, and growing stacks | 8 | |
| Reading links | 7 | |
| Running an empty block | 6.5 | |
| Pings and their answers | 5.5 | See below |
| Three surveys of the peers' clocks a block | 5 | One in 4 s |
| Two flushes | 5 | |

Half of a supervisor's time was its signers: 18% to check a certificate, and 18% to store the record. About 13% went on decoding its profile, which it now does only if the file has changed.

**The floor** is signatures, flushes and the votes' own messages. That is about a quarter of the node, or 2.3 ms, and 1.2 ms for its signer. The rest has no large part. A node switches context about 100 times a second, mostly with cold caches.
So 5 ms needs fewer events in a block, not faster code. An idle leader's three beats, the signer's second check of the lock, and the second flush are the candidates. None was tried.

## Pings

A link pinged whenever an urgent message went unanswered for two sweeps. Most votes get no answer. The peer then took that ping as a sign that a clock had been set, and pinged back. By arithmetic, with seven collectors those were about as many as all other messages.

Now a bit in the ping says that a clock was set. Among over 30 links, a peer is spared its ping if its kernel has acknowledged and its vote is in the newest block. Routine pings no longer grow with the set, so an unused dead link may last 15 minutes among 150.

## A restart's storm

| Work in the first 8 s | Share, % | Now |
| --- | --- | --- |
| Starting processes | 19 | The supervisor ran its own program twice for each node, only to ask for its version. It no longer does |
| Dials that are refused | 10 | Each peer tried about seven times. After a refusal it now waits for the process to dial |
| Handshakes | 7, and 14 over 20 s | Unchanged |

The changes were not timed one by one.

**Pacing the dials gained nothing,** for the second time. A returning node spaced them by how late its own timers ran, up to 200 ms.

| Blocks a second | First run | Second run |
| --- | --- | --- |
| No pacing | 0.80 | 0.84 |
| Paced | 0.76 | 0.80 |
| Paced harder | 0.78 | 0.55 |

Most blocks are lost in the first ten seconds, while processes start and before most handshakes. Not tried: `harbor version` takes 28 ms of processor time, and 16 with `GOGC=400`. Running old blocks was about as costly as the handshakes.

## Not built

- **A short-lived key for parts.** Links have one already, so a handshake never waits for the signer. Parts would save one call each, and need a second form of four messages.
- **Deleting `Echo`.** A proof of standing needs a quorum's signatures, and an echo only a third's word. Without echoes, a ledger that has lost a third of its power would answer no query.
- **Half of the engine's durations.** This command counts 73 in release 0.3.0, and 74 now. Catching up has 25, the pace 13, peers' budgets and doubts 12, and standing 10. Most of those in catching up each answer one kind of faulty source, and none was removed.

      grep -rE '^\s*(const )?\w+(, \w+)*\s*=.*time\.(Nano|Micro|Milli|Second|Minute|Hour)' internal/engine --include='*.go' --exclude='*_test.go' | wc -l
