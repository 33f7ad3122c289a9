# A transaction that followed a parked one crashed its node

A model found it with the outside recorder, under chains of `after` and cuts. It was on the main branch for 45 minutes, and in no release.

A block is in the ledger a moment before the pool is swept. If it held a transaction that this pool had parked, that one's follower was ready at once, and took its
predecessor's lane. A parked entry has none. That was a harmless zero while lanes were keys, and a nil pointer once [the flat pool](../a-flat-pool.md) made them pointers.

Only a ready entry now counts as a predecessor. The property test of chains had saved only what it took from the pool. A new one lets blocks save anything at any moment.
