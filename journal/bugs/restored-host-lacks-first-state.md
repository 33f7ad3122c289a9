# The recommended backup could not restore a validator if no other validator published an API

**Found by.** An independent tester (a model).

**How it showed.** Three of four validators used `--private-api`. The fourth was restored from `validator.toml`, `keys/` and `signing/`, and its node never started: `the first state is absent or damaged`.

**Cause.** A node needs its first state to start, and the supervisor fetched that only from published APIs.

**Fix.** Every node serves its first state over peer links, as the snapshot of height 0. If no API gives it, the supervisor dials up to eight validators of its checkpoint, checks each chunk against the genesis, and writes the file.
Putting the provider's state in the network file would have left each consumer's node stuck in the same way.

**Test.** `TestAFirstStateIsFetchedOverPeerLinksAndCheckedAgainstTheGenesis`. In the tester's script the validator signs again after a few seconds.

**Cost.** No message is new. A peer of release 0.4.0 answers that it lacks the state. Chunks come one at a time, from one peer.

**What is left.** A module [still comes only from an API](restored-host-lacks-module.md). A ledger's only validator has no other validator to ask. Both need `states/` and `modules/` from a backup.

**A consumer's first state** still came only from an API, if the host had yet to learn of that ledger. Another tester (a model) showed it, and its script passes now that a launched ledger's start asks the peers too. No test in the project covers that call.

**A retired ledger's** did too, until the supervisor was started again. A third tester (a model) showed that. Its keeper now asks the peers as well, the script passes, and `TestARetiredLedgersFirstStateComesOverPeerLinksIfNoAPIGivesIt` failed before.
