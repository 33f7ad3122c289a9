# A standby takes over by a change of shift

A dead host used to be replaced by `rotate-key` on another. That needed the operator's key, a block on the provider and an update to each consumer. So it could not
help a halted ledger, or one that needed the dead host's vote, and its guard refused while any consumer was dead. Testers found several bugs in it.

Now all hosts share [one signer](remote-signer.md), which keeps one of them on shift for each ledger. [Consensus](../docs/consensus.md#several-hosts) has the three rules.

## Who decides

| Option | Why not |
| --- | --- |
| Both hosts vote, and the signer refuses the second | Each would also report a position as the validator's. R1, R2 and R8 count one report for each seat |
| The hosts agree between themselves, or hold a lease | Two cannot tell a cut from a death, and a lease rests on clocks |
| **The signer decides** | Chosen. A host that cannot reach it is of no use anyway |

The signer counts time in the beats of the host that waits. So a signer that was frozen does not wake to find everyone silent, and a host without a rival is never replaced.

## How a follower becomes the validator

| Option | Why not |
| --- | --- |
| Restart its process with a key | A large state takes longer than 5 s to load |
| Give the running engine a seat | Links, tallies and recovery would each need a case for a key that comes and goes |
| **End the engine, and open another on the same state in memory** | Chosen. To consensus it is a restart, which is already proven safe |

The price is R1 and R2: the new host sits out two blocks, which is about half of a takeover's time. The shared record alone would prevent a double vote. But the argument for
R8 needs every validator's report to be no older than its votes, and a host that has been replaced may still be sending its last ones.

## How peers reach two hosts

The provider still publishes one address. The host on shift dials everyone, and only it listens, so a DNS name with both addresses leads to it.
A second published address would have changed the provider's rules, and gossip would have been a new message.

In twelve network namespaces, four validators each had two hosts and a signer. With all four primaries cut off, the standbys found each other by those names.

## Placement

`--only` and `--except` came almost free, since shifts are for one ledger each. Every host follows the provider, without a key if it does not sign there.
A relay between hosts would have saved that node, but would have needed a way to find and trust the other host.

## Measured

`harbor-lab scenario failover` times a takeover until the standby's commit is in a block of every ledger. It had four validators, three ledgers and 200 tx/s on each,
on four cores of a shared machine. The simulator's figure is the worst of ten.

| The primary is | Seconds, in three runs | In the simulator |
| --- | --- | --- |
| Killed | 2.9, 2.7, 3.0 | Under 4.2 in every case |
| Frozen | 3.7, 3.4, 3.6 | |
| Cut off | 4.0, 3.9, 2.9 | |
| Cut from its signer | 3.7, 3.4, 3.9 | |
| Cut from its peers | 10.5, 5.2, 3.6, with a fix after each of the first two | |
| Killed, while a consumer is dead | 3.8, 3.8, 3.0 | |

A halt ended within 0.5 s of the relays' return, by a block with the standby's vote. Both runs of 200 random faults passed the audit, and nobody was punished.

## Wrong guesses

- **That a host's height shows its health.** A primary that was cut off from the validators kept up through its own standby, and held its shift for 10.5 s. A beat now says whether
  any validator has spoken in the last second. Waiting a second more after that still gave 5.2 s, so such a host is now replaced at its next beat.
- **That a follower which keeps up could sign.** The same primary was then given its shift back, while still cut off. A host that stands by now needs a link to another validator.
- **That a dead address refuses or times out.** A frozen process still accepts connections, so nobody tried a name's second address. Peers and the Go client now move on from one that stays silent.
- **That a change of shift may drop the pool, as a restart does.** Clients send again, but the simulator sends once, and a primary's return is no fault. The ready transactions now pass to the next engine.
- **That a replaced host hears it from the signer first.** It may see its successor's vote sooner, and used to report a stolen key. It now stops signing at once, but says so only if it is still on shift 5 s later.
- **That a locked block is always with a validator.** Its voters may all have been replaced. The search asked one other peer after each pass, and in one simulated run had not reached the holder
  in 90 s. A stalled ledger now asks eight peers without a seat at a time.
- **That a follower regains touch by itself.** One validator's claim to be far ahead kept it out until a reader came, and a standby has none. It now asks for echoes in that case.

The slower signer also led the simulator to a panic that any node could have met: a part's signature came back after the set had shrunk.

**Not explained.** Before the fixes for the returning primary and for silent addresses, a tester saw a ledger that needed every vote stop for 12 to 19 s, after two takeovers in a row.
Twelve such cuts in namespaces now stop it for at most 2.9 s, and 240 simulated ones for at most 5.0 s. The cause was never found. [A frozen supervisor](bugs/frozen-supervisor-keeps-node-linked.md) later gave pauses of that length.

## What came and went

| Came | Went |
| --- | --- |
| `signer/shift`, 340 lines; `host/remotesigner`, 420; `host/signerhost`, 950 | The guard that watched every ledger before a failover, 80 lines, its manual and its known issue |
| One message and one timer, the beat, between node and signer. Nothing between peers | 11 of the supervisor's 86 methods, into `signingkeys`, `inquiry`, `restartplan` and `diskwatch` |

For a while, replacing a lost key always took `rotate-key --force`, which taught operators to force the fatal case too. The command now asks each ledger for [a proof of its standing](proof-of-standing.md),
and goes on if that block's certificate lacks the validator. That is 40 lines with no timer, where the old guard polled for a time. A dead consumer still brings a refusal, since it [may need the old key](bugs/gap-lost-signing-key-stops-ledger.md).

## Takeovers that took over 5 s

A tester (a model) ran four validators in 13 network namespaces, with one down so that every vote was needed. It recorded each host's status four times a second. That record showed three causes.

| Stall | Cause | Cure |
| --- | --- | --- |
| 11 s, as a primary that was cut off got its shift back | It counted links that were dead and had not timed out | A host counts only a validator that speaks. After two quiet beats it asks one, then up to eight, and after five it is lonely |
| 5.1 to 6.7 s for one cut, and 10 to 12.4 s for two in a row | A lonely holder was replaced only once its rival had a newer block. A ledger that needs its vote makes none, so it went by the slower loss of touch | Since a lonely host has asked, silence now counts on a stalled ledger too. It is replaced after two beats of a rival that is not lonely |
| 21 s, amid 200 random faults | Wiped hosts held the shifts while 1,700 blocks behind, one of them beside a level standby. Every new holder was spared for 10 s | A new holder has seven of its own beats to reach a validator and draw level. It gets twice what the last holder took, so that two slow hosts do not swap for ever |

| Option | Why not |
| --- | --- |
| Count a link only if it has spoken lately, without asking | Nobody speaks on a halted ledger, so no primary would return there |
| Ask the kernel whether the link is stalled | It knows only once something has been sent |
| Spare a new holder for a fixed 2 s | Hosts that need longer would never sign |

No message or timer came: the question is a status request, and the beat times it. Two tests of links in the engine went, and so did the roster's second height for each host.

| The same scripts, one run each on four shared cores | Longest pause before | After |
| --- | --- | --- |
| A primary is cut off while it waits for its shift | 11.1 s | Under 2 s, and the shift stays |
| One primary is killed, frozen or cut off in three ways | 6.7 s | 3.0 s |
| 200 random faults, four at a time, under load | 21.1 s | 9.2 s |

The first two rows ran without load afterwards. Under load they gave under 2 s and 2.3 s. The third passed the audit. There the machine's other load differed, and wiped hosts had half as many blocks to fetch, so not all of that gain is the change's.
The two pauses of over 5.1 s that all ledgers shared came while two or more signers were down, and ended within a second of their return. One of 8.3 s, on the quick ledger alone, spanned two rounds of faults and was not traced further.
In the simulator, a ledger that needs every vote now goes on within 5 s of a second failure, and of a cut at any moment of a primary's return.

## Two checks that had been loosened

The simulator had let a host that stands by catch up as any follower does, by most of the validators that it meets. With the check restored, seed 207 had one answer from block 2 when block 4 was final before its start.
It serves the validator's published name, so it now needs a quorum's answers, or a block that is newer than its start. It dials more than eight validators only if the ledger has stalled and it lacks that quorum.

The simulator had also excused the message that a block is "ahead of most validators' clocks" if any one clock had ever run fast. The message was false there: the node took every validator that it had not heard to share its own clock,
and it spoke while it was saving the very block. It now counts only clocks that it has read. `TestAValidatorThatHearsFewClocksDoesNotSpeakForMost` failed before that.

## When a shift moves, and the limits

| The host on shift | Its shift goes to another |
| --- | --- |
| Crashes, is stopped, or has its node held | At once |
| Freezes, loses power, or is cut off from the signer | After a second of silence |
| Is cut off from the other validators | Once none has answered it for a second, if one answers the other host |
| Cannot keep up | Once it has been behind the other host for a second |
| Is a standby, and a primary has kept up and heard other validators for 10 s | Then. A primary that keeps losing its shift waits twice as long each time, up to five minutes |

The new host signs from the third block after that, as after any restart. With one-second blocks, the validator so misses three or four. If a ledger needs
its vote, that ledger pauses for about as long. Clients of a node whose shift begins or ends lose their connection, and send again by themselves.

- The signer is a single machine. While it is down, the validator is absent.
- A validator with over two thirds of the power can make a block final alone. If its primary dies before the standby has fetched that block, the ledger waits for the primary.
- If the primaries of two thirds of the power die at the same moment, they may take along the only copies of a block that they have voted for. The ledger then waits for one of them.
- A frozen host still accepts connections. The `harbor` command and the Go client go on to the name's next address after 2 s, or after up to 25 s if they were connected already. Other clients may not, and must use another validator.
- A standby follows through eight validators, as any follower does. Where their places are full, it takes turns with other followers.
