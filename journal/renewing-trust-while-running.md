# A running node takes up its home's renewed checkpoint

## The problem

A node stops once its checkpoint and its newest block are both older than `trust_for`. It read the checkpoint only at its start.
So when a consumer was halted for that long, each of its nodes exited, counted as crashed, and logged that the operator should run `network join`.
The advice was wrong: the supervisor had kept the home's checkpoint fresh, and the restarted node ran on it.
`node run` had a loop of its own for the same case, which closed the node and started another in the same process.

## The decision

At the moment when its trust would run out, a node reads its home's profile again and makes the checks of a start. If they pass, it gives the checkpoint to its engine and goes on.
The engine forgets its verdict on the present set. If the new checkpoint does not cover that set, the node signs and answers nothing until the provider proves that the set is still liable, just as after a restart.

This replaces both the crash and the loop in `node run`, about 35 lines. No timer or message came.

| Rejected | Why |
| --- | --- |
| Take only the new checkpoint's time | Unsafe. A node that was cut off, while its ledger went on, would keep believing validators who have been paid since |
| Hand over every renewal as it happens | A healthy consumer is always a little behind the provider's set. After a large change of stake, its nodes would stop voting until the provider had answered |
| Send the checkpoint in the supervisor's orders | A follower has no supervisor, so its loop would have stayed. The node could already read the profile |

## Tests

`TestAHaltedConsumersNodeOutlastsItsTrustWithoutACrash` halts a consumer for twice `trust_for`, and then pays through the same process. Without the change it finds `network join` in the log.
Its first version saw no crash at all, because a devnet's profile is trusted for ever.
`TestARenewedCheckpointKeepsANodeRunningButVouchesOnlyForItsOwnSet` covers a checkpoint with other validators, one that is stale too, and one of another network.
It caught a mistake in the first version: the engine doubted its set at once, but went on answering queries until its next event. Taking a checkpoint is now an event itself.

## After a standstill

A consumer that is halted for that long needs nothing from you while the provider runs. The supervisor keeps the home's checkpoint fresh, and the consumer's node takes it up without a restart.

`resume-network` is your word that no later block exists. Your nodes rely on it, and so does whoever joins from your file. It is kept in `standstill.json`, and a later `network join` withdraws it.
Check the host's clock first: a consent that is dated in the future is deleted, and `network join` refuses a file that is over a minute ahead.
