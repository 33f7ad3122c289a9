# A rolled-back founder forked its ledger while it fetched its peers' state

Found by an independent tester (a model).

**How it showed.** Two testers saw this. A founder was rolled back to when it was alone. All three later validators reached it at once, and it began to fetch a large state. After 4 s it certified blocks of its own, and confirmed a payment that was then lost.

**Cause.** [The wait for newcomers](founders-snapshot-forks.md) was only a timer. It counted on their first block to show a forgotten vote, but no block is fetched during the first seconds of a download.

**Fix.** The wait lasts for as long as the node has verified the header of a snapshot above its own height. Once it has that state, rule R9 and the new set of validators take over.
On a thin link even the header may be late. So a peer's mere claim to a later block adds 10 s, the time after which any request is given up. That has a bound because a stranger can make the claim.

**Test.** `TestARolledBackFounderSignsNothingWhileItFetchesALaterState`. On real processes, a renamed boot mark stood in for the reboot.

**Cost.** A stranger can delay a network by 10 s after a power cut of all its machines. A founder to which no later header gets through in 14 s still forks, as one that nobody reaches does.
