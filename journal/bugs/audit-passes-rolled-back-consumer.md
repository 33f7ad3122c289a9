# The audit passed a consumer that had lost final blocks

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** All four validators restored a consumer from a backup, from block 131 to 4. The provider held certified packets of the lost blocks, and the audit said `No violation`.

**Cause.** The audit compared each sighting of a block as it replayed that height. Sightings above the last block were never judged. They are normal, since the provider's end is fixed after the consumers'.

**Fix.** After a ledger's replay, the audit takes the highest sighting past its end, and gives the nodes 15 s to show that very block. If all answer, say that they have caught up, and lack it, that is a violation. If some are silent or behind, the audit fails and says so.
A load's history is among the sightings, on the provider too.

**Test.** `TestTheAuditFailsAConsumerThatLacksBlocksWhichTheProviderTook` in `cmd/harbor-lab`.

**Cost.** One more survey of a ledger's nodes, when the provider has taken a newer packet meanwhile.
