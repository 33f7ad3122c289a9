# With a slow clock, `tx send` said "sign it again" of a payment that had succeeded

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** A saved file was sent again after two minutes, from a machine whose clock was 30 s slow. The command reported the refusal `expired`, and advised a new signature.

**Cause.** A node forgets an id after its expiry, and then refuses it as expired. The sender searched the blocks only once its own clock had passed the expiry.

**Fix.** After a refusal with the code `expired`, no refusal ends the transaction. The sender searches the blocks, and gives the receipt, a proven `ErrExpired` with the note on the
clock, or `*Undecided`. It goes on trying other nodes meanwhile, since otherwise one node's lie would hold up a good payment until its expiry.
`tx send` also advised a new signature for a file of an earlier ledger of the name, and for an altered file. It now names the ledger to send it to.
After any other refusal it says to look the transaction up if the file was sent before, since another node may hold it.

**Test.** `TestARefusalAsExpiredIsSettledByTheBlocksWhateverTheClockSays`, in which the ledger's time is ahead of the machine's.

**Cost.** A program no longer gets a `*Refusal` with the code `expired`. It gets `ErrExpired` after a search of two minutes of blocks.
