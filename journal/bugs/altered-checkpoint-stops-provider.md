# One changed digit in the profile took the provider's node down at a restart

**Found by.** An independent tester (a model), who was breaking the fixes for damaged homes.

**How it showed.** A validator's power was changed in the checkpoint of `profile.json`. The status exited 0. `validator restart` then stopped the provider's node, which would not start, and advised emptying every data folder.

**Cause.** The supervisor took a profile for sound if it parsed. The node compares the checkpoint with its blocks, and named only one cause of a difference, a false history.

**Fix.** A checkpoint with the height of the one that the supervisor last read, and another set, counts as damage: it is set aside and written back. The node's refusal now names a damaged profile first, with its cure.

Comparing with the node's own verified checkpoint was the suggestion. It would also undo a `network join` by which an operator brings a node back from a false history, which is what the node's check is for.

**Test.** `TestAnAlteredCheckpointIsWrittenBackBeforeARestart` failed with the tester's message. Its first version waited for ever, since a checkpoint stays at the genesis until stake moves.
Its second failed now and then under `-race`, with the node back at work but no `.damaged` file. The supervisor was refreshing the profile each second, and the test now rules that out.

**Cost.** None in normal use. An alteration is not mended if no supervisor ran, or if another command had moved the checkpoint in the last ten seconds. The node then refuses to start, with the new advice.
