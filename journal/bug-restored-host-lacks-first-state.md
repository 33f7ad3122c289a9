# The recommended backup cannot restore a validator if no other validator publishes an API

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise. The network has no public API until somebody copies files by hand.

**Promise:** The manual.

**Trigger:** three of four validators use `--private-api`. The fourth is restored from `validator.toml`, `keys/` and `signing/`, with a fresh network file. A lone validator with followers is the same (ran once).

**Expected:** it fetches all else from its running peers.

**Got:** `the node of provider does not start: the first state is absent or damaged`, still after 90 s, while the others make blocks. In the lone validator's log, it asks only its own dead API.

**Cause (read):** `states/` is in no backup list and not in an exported network file. `firstStates.restore` (supervisor/states.go) fetches only over published APIs, and the node does not start, and so cannot take a peer's snapshot, without it. By reading, `modules/` is the same. Where no other machine has them, both are gone for good.

**Suggested fix (not tried):** put the provider's first state in the exported file, or fetch it over peer links. Add `states/`, `modules/` and `genesis/` to the backup list.

**Repeats (ran):** 2 of 2. In the control a second validator publishes its API, and the restore works.

**Open.** `bugs/run restored-host-lacks-first-state` shows it, and is expected to fail. No fix has been tried.
