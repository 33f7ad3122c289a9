# The supervisor undid the repair of a profile

Found by an independent tester (a model), who was asked to break the newest fixes to a validator's host.

**How it showed.** A digit of the checkpoint changed while the validator was stopped, and its provider's node then refused to start. Each time that the operator put the sound file back, the supervisor replaced it with the damaged one.

**Cause.** It was a regression of writing back an altered checkpoint. Of two that contradict each other, the supervisor believed the one that it had read first.

**Fix.** It does so only once the provider's node has run under it.

**Test.** `TestACheckpointThatWasAlteredBeforeTheStartCanBePutRight`.
