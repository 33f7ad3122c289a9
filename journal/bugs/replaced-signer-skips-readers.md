# A replaced signer gave up the provider's blocks without asking its consumers

**Found by.** An independent tester (a model), by reading. A developer (a model) then showed it on real processes.

**How it showed.** A signer had a record for the provider alone, and the nodes of `quill` were down. `signer moved --forget provider` went ahead, though `quill` had read the provider's blocks and could not be asked. `signer abandon` uses the same guard.

**Cause.** The guard asked the ledgers that the home has a record of. A replaced signer has one only once a host has connected for that ledger. For the same reason it could pass over the provider when it forgot a consumer.

**Fix.** The provider's nodes list its running consumers in their status when asked, from whatever state they have. The guard asks those as well as the home's own, and always asks the provider about a consumer. If no node gives the list, a signer refuses.
The list is unproven, so the profile learns nothing from it. A node that invents a consumer only makes the command refuse.

| Option, weighed by reasoning | Why not |
| --- | --- |
| A verified query for the list | A provider that waits for this signer [answers none](signer-cannot-forget.md) |
| Try all 31 slots | An empty slot looks like a consumer that is down |
| Refuse whenever a consumer has no record here | The signer cannot fetch a genesis while the provider waits, so only `--force` would remain |

**Cost.** Two fields in `GetStatus`. While every node of the provider is down or on 0.4.0, a signer gives up the provider's blocks only with `--force`.

**What it cannot see.** A consumer that the home has never met, and whose launch every answering node of the provider has lost.

**Test.** `TestAReplacedSignerAsksTheConsumersThatItHasNotMet` failed without the fix.
