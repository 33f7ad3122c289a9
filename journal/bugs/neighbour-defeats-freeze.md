# A neighbour kept a freeze from a ledger, and the frozen account spent

Found by an independent tester (a model). Fixed under version 7 of the rules.

**How it showed.** A module [filled a ledger with dust](neighbour-fills-state.md). That ledger refused an issuer's freeze with `state_full`, and 30 s later the frozen account spent 700 USD there.

**Cause.** A freeze needed the same room as any arrival. The manual admitted that a full ledger makes it wait, but not that a stranger could cause that for nothing. A stranger could also fill the queue in which the freeze travels.

**Fix.** [A freeze takes none of the ledger's room](../tabs-for-neighbours.md#freezes-beyond-the-allowance), and [overtakes the queue](../freezes-go-ahead.md).

**Tests.** These fail under version 6: `TestAFreezeAndAPauseTakeEffectOnAFullLedger`, `TestAnIssuerFillsNoStateWithFreezesAndCanAlwaysFreezeAHolder` and `TestNeighboursThatFillAQueueHoldUpNoFreezeAndTurnBackNoOtherLedger`.
`TestLedgersMoveToTabsInAnyOrder` moves the issuer, the provider and a filled destination in all six orders. The tester's script fails before and passes after, on real processes.

Two older tests need a ledger that refuses freezes, and now name version 6, where they took the newest.
