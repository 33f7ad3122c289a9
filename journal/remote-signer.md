# A signer on a machine of its own

Operators asked first for a signing key that is not on the machine that faces the internet. [The signer](signer.md) already checked every request for itself,
and [ran in the supervisor](signer-in-the-supervisor.md) behind a socket pair. That connection had no deadline and could not be made again.

## Decisions

| Question | Chosen | Passed over |
| --- | --- | --- |
| How do the two know each other? | TLS with a pinned Ed25519 key on each side. The operator copies two IDs | A certificate authority, whose certificates expire, and whose key is one more to guard |
| Who dials? | The host. A signer has many hosts, which come and go | A signer that dials out, which needs no open port, but a list of every node's address |
| Who holds the host's identity? | The supervisor, which passes each node's calls on for one ledger | The node. A builder's program could then ask for any ledger |
| What runs over it? | HTTP for status and keys, upgraded to the socket pair's frames for signing | A second protocol for signing |
| Who tells the signer of launches and retirements? | The provider, with proofs. The signer is a light client | Its hosts, which it must not trust |
| What does a node do without it? | It goes on as a follower, and [gets a new shift](shifts.md) later | Waiting and sending again. Each lost answer would need its own argument |
| Who makes a new key? | The signer, which refuses one that would push out the published key | The host, which would then have seen it |

A host that takes up a remote signer marks its own records as copies. If it ever signs alone again, it first waits for the other validators.

## What it costs

`scripts/signer-cost.sh` ran four validators on an otherwise idle 32-core AMD EPYC, with 1,000 tx/s on each loaded ledger. A relay in the lab held each call for at least 1 ms each way.
The waits are means over the ledgers. Each case ran three times, and the runs in which the virtual machine had to wait for its host are in brackets.

| Case | p99 with the signer in the supervisor, ms | With it 2 ms away | The signer's cores |
| --- | --- | --- | --- |
| 13 ledgers, a block a second | 1,022.7, 1,022.7, (1,166) | 1,032.8, (1,032.2), (1,141) | 0.037, (0.038), (0.074) |
| One ledger, a block every 70 ms | 106, 106, (127) | 117, (208), (123) | 0.026, (0.063), (0.039) |

The aims were 10 ms and 0.1 cores, so the first was only just met, or missed by a millisecond. That fits four calls in a row: the last part's seal, the proposal's, the prepare and the commit.
The signer held 36 MB.

The two seals now overlap. In three more runs on the same kind of machine, the signer added 7.7, 9.2 and 10.1 ms to the p99 of 13 ledgers. It added 8.5, 11.0 and 9.0 ms to the mean p99 of a quick ledger and its provider.
So the overlap gains about a millisecond at most, which is within the noise, and one run in three still misses the aim.

By reading, a block now waits for three calls in a row, each with one flush: the leader's proposal and prepare, the others' prepare, and the commit. A local signer has the same flushes.
That makes 6 ms the floor. The other 3 ms or so were not traced. The last part's seal, the hop through the supervisor and the relay's late timers are the suspects.
Seals by a short-lived key on the host would remove the first, and have not been tried.

## Wrong guesses

- **That no frame can arrive before an upgrade has been answered, so the server's buffer is empty.** Go's server flushes the answer first, and only then stops its own
  background read. That read sometimes took a byte of the first frame, and the host waited 3 s. One of four parallel runs of the guide showed it, and 500 connections in a row
  always did. The signer now takes the connection over before it answers.
- **That commands would not overlap.** `signer run` read its file, spent a second on the passphrase, and saved its flags over a `signer allow`. It could as well have undone a `deny`. Edits now take a lock.

## Not done

The signer is one machine, and its keys are in its memory. There is no threshold signing and no hardware module. The systemd unit has not been started under systemd.

## What a broken-into host can do

It can keep the validator from signing on the ledgers that it is allowed, until you run `signer deny`. It can vote there for blocks of its choice, but never twice, and never against the validator's lock.
It cannot read a key, or get a signature for another ledger. If it is allowed the provider, it can also have the signer make a new key, but not one that would push out the published key.

The signer takes no host's word on who the validators are. It checks certificates itself, and reads launches and retirements from the provider with proofs.
