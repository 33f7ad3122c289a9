# A TypeScript program was lost once the validators had moved

**Found by.** Known: it was left open by [the fix for Go](go-client-keeps-its-urls.md).

**Cause.** Each ledger copied its URLs once.

**Fix.** It follows Go's rules (`web/client/src/standing/moves.ts`). A call starts a look in the background if the checkpoint shows a move, or a minute has passed. The APIs are read from the proof of the query `validators`, which must
show every signer of its block, and that block must be under a minute old. A ledger's list of nodes is replaced whole. A profile that is stored before a look has ended gets `look_due`.

**Test.** "a client outlives every URL that it started with", in `moves.test.ts`. The nodes are real, and the old addresses are made up by its `fetch`.

**Cost.** One proven list of validators a minute. A look can keep a script alive for a few seconds after its last call. The client now knows the first fields of a validator's record. One that is idle while all move is still lost.

**Why that has no fix.** A client can send only to the addresses that it knows, and it learns new ones only from a node that answers. If none of them answers any more, nothing tells it where the validators went.
Any other source would be one more address that must outlast the move, and a profile can already list one.
