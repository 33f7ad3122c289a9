# An account's activity had a row too many, or one too few

Found by an independent tester (a model), in the area `web`.

**How it showed.** A sponsorship showed twice. A transfer showed as an outflow on the ledger where it arrived. A payment was swallowed by a transfer of the same amount in the same transaction.

**Cause.** `joined` did not know `fee:sponsored`, and took neighbours in a list that holds only one account's events for neighbours in the block.

**Fix.** Events join only at consecutive places of one block, and a sponsorship joins its movement. A transfer's event with no movement of this account has no row in its activity.

**Tests.** `web/explorer/test/entries.test.ts`.

**Cost.** The recipient of a transfer no longer sees it on the sending ledger's tab.
