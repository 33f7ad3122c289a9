# With two provider nodes frozen, a name meant the retired ledger

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** 5 to 9 of 50 users got bob's balance on the retired quill, with exit 0, while five of seven provider nodes answered.

**Cause.** For a remembered name the provider had 1.2 s, which reaches two nodes. Its silence then chose the remembered ledger.

**Fix.** Silence chooses nothing (`client/name.go`). After the brief try, the remembered ledger serves only if it has a recent block. Otherwise the provider gets the full patience, and
the error gives the id to ask with. If no node of either answers, the ledger is opened in doubt: that lets a machine sign offline, and its first read makes the same check.
`--asset` checks a remembered name in the same way. Brief look-ups also [reach more nodes](follow-never-finds-successor.md).

**Test.** `TestFrozenProviderNodesDoNotGiveANameBackToARetiredLedger` and `TestANameThatCannotBeCheckedIsNotRead`. `TestARunningLedgerKeepsItsNameWithoutTheProvider` holds what must stay.

**Cost.** While the provider is down, a halted or stalled ledger must be asked for by id. So must any ledger on a machine whose clock is over 5 s ahead. An offline machine still signs
for the ledger and the currency that it remembers.
