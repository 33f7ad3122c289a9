# After `abandon`, no transfer reached the ledger again

Found by an independent tester (a model).

**How it showed.** A consumer's block that took a transfer was lost everywhere, and abandoned. Every later transfer to that ledger stayed in flight.

**Cause.** The provider had dropped the entry on that block's word. The consumer asked for it again, and a batch ends at a missing entry.

**Fix.** [The command refuses unless forced, and the ledger then passes over the entry](abandon-loses-later-transfer.md). Its count is then level with the provider's, which a successor needs too.

**Test.** `TestTransfersGoOnAfterABlockThatWasReadIsAbandoned`.

**Cost.** What the abandoned block received is gone, as the refusal says.
