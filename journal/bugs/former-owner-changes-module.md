# A ledger's former owner could still change its code, or own its successor

**Found by.** An independent tester (a model), in the area `operators`.

**How it showed.** An owner proposed a module without handing over its file, gave the ledger away, and then supplied the file. A validator with `approve_modules` voted for it. And a retired ledger that was given away while its successor awaited approval went back to the seller.

**Cause.** `SetOwner` left the open proposal alone, and a successor copied its owner when the launch was asked for.

**Fix.** Under version 6 of the rules, a new owner ends the open proposal, also one that has passed for a later height. A successor with the same code takes its predecessor's owner when it starts. A gift that would mean nothing now fails: that of such a successor before it starts, and that of a ledger which has been taken over.

**Test.** `TestAProposedModuleLapsesWithItsOwner` and `TestASuccessorBelongsToWhoeverOwnsItsPredecessorWhenItStarts`.

**Cost.** The numbers of proposals skip one. Until a successor starts, `consumer show` names the owner at the time of its launch.
