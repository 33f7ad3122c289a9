# The holder of a retired key could stop a validator

An independent tester (a model) found it, in the area `engine`. A node with the key from before a rotation dialled the validator, which reported a twin, stopped signing and was banned for downtime.

**Cause.** A node holds its two newest keys, and a link from a holder of either raised the alarm.

**Fix.** Only the key of the node's seat counts, and that is looked at again after every event, so a twin that linked on standby is found once it is seated. An older key counts only at a height where the node may sign with it. Otherwise a thief could raise the alarm while the node replays the heights at which that key was seated.

**Test.** `TestOnlyAProcessWithTheSeatedKeyIsATwin`, after a rotation and before one. Both fail on the old code.

**Cost.** Two copies of a validator without a seat no longer report each other. They can sign nothing until it has one.
