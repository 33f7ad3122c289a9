# A transfer that a lost block had passed on went wrong after a second fault

**Found by.** A model, by reasoning about its own [fix for repeats](routed-transfer-arrives-twice.md). All three cases were then shown in one process.

**How it showed.** Operators gave up a block of the provider that had passed on quill's transfers to tessel.

1. Tessel refused one of 500, and quill was retired before the provider read it again. The sender never got the 500 back, also on a successor.
2. Tessel refused it, and quill gave up its block too. The provider then took nothing from tessel, for as long as quill sent no other transfer.
3. There were 1,088, and quill gave up its blocks too. Its next transfer, of 7, was debited and never paid.

**Cause.** The provider stopped reading a ledger at a return whose transfer it had yet to take again. For a retired origin it went on, found the return uncovered, and dropped it.
And a destination kept 1,024 fingerprints for each origin, and took any older number for a repeat.

**Fix.** The provider sets such a return aside, and reads on. When it takes the transfer again, it sends it straight back with that refusal. If another transfer has the number, it forgets the return.
If the origin no longer holds the transfer, the return goes on as any other. Only a ledger with 4,096 such returns must wait, so a hostile one cannot fill the provider's state.

A transfer is now a repeat only if its fingerprint is on record. The provider can take again only what the origin still holds, so the record covers 131,072 numbers, which is twice an exit with its reserve.
A fingerprint has 4 bytes, and 32 share an entry.

| Option, by reasoning only | Why not |
| --- | --- |
| Wait for a retired origin too | The destination could send nothing until a successor came, and none may |
| Refund the sender at once | The books cannot tell that return from a forged one |
| Keep 1,024, and pay any older number | A lost block of more than 1,024 transfers would pay most of them twice |

**Tests.** `abandoned_faults_test.go` in `transfer`. The tests of the three cases failed before the fix.

**Cost.** One more read for each transfer that the provider routes. A consumer's record grows to about 0.7 MB for each origin that has sent it transfers across 131,072 numbers, where it was 30 KB. Those sizes are computed, and no time was measured.
