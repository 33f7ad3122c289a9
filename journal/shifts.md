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
Twelve such cuts in namespaces now stop it for at most 2.9 s, and 240 simulated ones for at most 5.0 s. The cause was never found.

## What came and went

| Came | Went |
| --- | --- |
| `signer/shift`, 340 lines; `host/remotesigner`, 420; `host/signerhost`, 950 | The guard that watched every ledger before a failover, 80 lines, its manual and its known issue |
| One message and one timer, the beat, between node and signer. Nothing between peers | 11 of the supervisor's 86 methods, into `signingkeys`, `inquiry`, `restartplan` and `diskwatch` |

Replacing a key that is lost for good now always takes `rotate-key --force`, so the command no longer tells the harmless case from the fatal one. It [still stops a ledger that needs that key](bug-gap-lost-signing-key-stops-ledger.md).

## Still slower than 5 s

A primary that only follows was cut off from its peers. Six seconds later the signer took the shift from the healthy standby, since the primary still said that it was in touch. By reading,
it counts links that are dead but have not timed out. A new holder is then spared for 10 s, so the ledger stalled for 11. Two takeovers in a row once took 12.4 s. Neither is mended.
