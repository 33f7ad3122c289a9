# A ledger with private APIs was never closed for its readers

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers. Its report was lost, and only the name remained, so the bug was found again by reading and shown on the real programs.

**How it showed.** Two of four validators published no API. All four closed the retired ledger, but its export was never `final`, and its last payment stayed `unknown`.

**Cause.** Each node showed only its own [closing](known-11-unknown-for-ever.md), so a reader had to reach a quorum's APIs.

**Fix.** Nodes gather each other's closings, keep them on the disk, and show them all. Once a second, a node that lacks some asks one peer for them by key. One node is then enough for a reader, also after the others have stopped.
A follower is not told of a retirement, so it asks during any halt. A node takes only the keys of the last set, and those that its checkpoint has under the same names.

Asking was chosen over telling, since it needs no memory of who has what, and a peer that is still replaying misses nothing.

**Tests.** `TestOneNodeProvesThatARetiredLedgerIsClosedAlsoAloneAfterARestart`, which waited in vain before the fix, and `TestAForgedClosingIsRefused`.

**Cost.** Two new peer messages, and the status's `closing` became the list `closings`; neither was released. At 150 validators a retired ledger's status grows by about 20 KB, and the question takes 32 bytes a second for each closing that never comes.

**What was left.** A node's checkpoint was that of its start. So the [new key's closing](rotated-keys-never-close.md) of a private validator reached readers only through a node that had started since that rotation.
That [was fixed later](private-apis-rotation-unknown.md).
