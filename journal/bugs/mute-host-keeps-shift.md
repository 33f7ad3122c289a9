# A host that heard its peers but was not heard kept its shift for over 10 s

Found by an independent tester (a model).

**How it showed.** A first host's packets to its peers were lost, but for bare acknowledgements. It still reached its signer. The standby first signed after 11 s and 13 s, where the manual promises 5.

**Cause.** `Watcher.SeekCompany` counted any message as company.

**Fix.** While the newest block lists the validator as absent, or the next is overdue, only an answer to a question counts. Counting only answers at all times would be a second or two quicker, but every healthy host would then ask twice a second for ever. That [proved necessary](mute-host-noticed-late.md).

**Test.** `TestAStandbyTakesOverFromAPrimaryThatHearsAndIsNotHeard`, with and without a ledger that needs that vote. Without the fix the standby never votes, since a simulated link that only loses messages does not time out.

**Cost.** A host with a remote signer asks one peer about twice a second while it is absent, or its ledger is stalled.
