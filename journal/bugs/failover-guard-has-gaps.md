# The failover guard passed over retiring ledgers and `--record`

**Superseded:** [a standby](../shifts.md) has replaced failover by rotation. Without the published key, `rotate-key` now refuses unless it is forced.

Found by an independent tester (a model), in the area of the operator's tools, by reading. Both were then shown on real processes.

**How it showed.** `rotate-key` on a new host went ahead though a retiring ledger needed the old key, which would cut short its last blocks. `rotate-key --record` published a new host's key even if the provider needed the old one.

**Cause.** [The guard](abandoned-failover-kills-network.md) looked only at ledgers in the state `running`, and ran only on the host.

**Fix.** A retiring ledger counts until its last block is due. A printed record names the host's other key, as `previous_key`. If neither key in it is the published one, `--record` runs the guard.
It cannot run it always, since a validator that the provider needs must be able to rotate.

**Tests.** `TestALostKeyIsNotReplacedWhileARetiringLedgerWaitsForIt`, and a new step of `TestALostKeyIsNotReplacedWhileALedgerWaitsForIt`. Both failed without the fix.

**Cost.** A dead consumer brings the refusal for `trust_period` after the vote to retire it, as it did before the vote. A record from 0.2.0 names no other key, so a needed validator must pass `--force` with it.

**With `--sign-only`** the guard was at first left out, since that may run offline. It now runs if the provider answers. If not, the record must name a second key, which a host gets only after the guard has run there.
`TestOnlyAPreparedKeyIsSignedForOffline` and one more step of the test above failed without that. Offline, a record from 0.2.0 needs `--force`.

**What is left.** The guard judges the moment of signing, not of sending. Offline it cannot see that another key has been published since the host prepared its own.
