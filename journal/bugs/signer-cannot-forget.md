# A remote signer could forget a consumer only with `--force`

Found by an independent tester (a model).

**How it showed.** Two testers saw this. A lone validator's remote signer lost `signed/`, or was restored. `signer moved --forget quill` always said that the provider cannot be asked, though no block was lost.

**Cause.** [An earlier fix](forget-on-stopped-home-skips-guard.md) made the command refuse unless it knows how far the provider has read. It asked with a verified query. But the command needs the signer stopped, and a provider that needs this signer then answers no query.

**Fix.** The provider's nodes give that height in their status when asked, from whatever state they have, and the command takes the highest. One that overstates only makes it refuse.
It also refuses while those nodes [have yet to run](forget-passes-while-reader-replays.md) a block that they hold, or that a third of the power claims. The verified query remains for nodes of 0.4.0.
The other option was an order to a running signer, which needs a new kind of call and would not have helped `abandon` on a stopped one.

**Test.** `TestALedgerThatWaitsSaysHowFarItHasReadOnceItHasRunItsLog`.

**Cost.** Two fields in `GetStatus`. The guard now rests on the word of the provider's nodes, as it did on that of a consumer's. It is fooled only if all that answer understate.
