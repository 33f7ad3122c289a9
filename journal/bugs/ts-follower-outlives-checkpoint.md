# A TypeScript follower of a halted ledger let its checkpoint expire

Found by an independent tester (a model), in the area `web`.

**How it showed.** With `trust_for` at 30 s and the relays stopped for 45 s, the follower ended in `CheckpointTooOldError`, although the provider was up.

**Cause.** Only a verified header renews the checkpoint. A silent ledger gives none, and the provider was polled without proof.

**Fix.** The poll is now proven ([the lineage's fix](ts-lineage-on-one-nodes-word.md)), and its header renews the checkpoint. That needed no code of its own.

**Tests.** `web/client/test/takeover.test.ts`: "a reader of a silent ledger renews its checkpoint from the provider".

**Cost.** A follower of a silent ledger checks a certificate of the provider at each poll.
