# A pruning node never fetched the headers that a bad sector hid

Found by an independent tester (a model), in the area of storage, on a real ext4 over a device whose sectors fail.

**How it showed.** A sector of a sealed segment went bad, and nothing read it until the segment was pruned. A minute later the node still lacked six headers and their certificates, which three peers had. The segment's file waits for those headers, so it would never have gone.

**Cause.** A failed read forgets its block only above the floor of pruning. Below it the index still listed the block, so the node asked nobody.

**Fix.** A frame of a pruned segment that fails becomes a suspect, as one of a thin segment already did, and its header and certificate count as missing. Once they are fetched, reads prefer the thin segment.
Forgetting the block was the shorter way, but damage to a body would then have dropped a sound header, which may be the only copy.

**Cost.** Damage to a pruned block's body can make the node fetch a header and a certificate that it has.

**Test.** `TestWhatABadSectorHidesFromPruningIsNamedAndFetched` failed before the fix. Its first form failed after it too: it made one pass over the certificates, where a node makes one a second, and that pass was the first to read a bad set.
