# The Go client called a saved payment expired if it was signed for another ledger

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A program stored a payment's bytes, and sent them again after a restart to the ledger named quill, which had been taken over meanwhile. It got `ErrExpired`
and signed afresh. The payee held 200 for 100.

**Cause.** A `Sender` never compared the transaction's ledger with its own. Past the expiry it ignores refusals, also `wrong_ledger`, and lets the blocks decide. They were the wrong ledger's.

**Fix.** `Sender.start` refuses a transaction of another ledger, and names the id to open, as TypeScript and `tx send` did. Bytes of another network had the same fault, and only their
signature shows it. So that is checked before `ErrExpired` or `ErrAfterFailed` is reported, and a bad one gives `*Undecided`.

**Test.** `TestWhatWasSignedForAnotherLedgerIsNeverCalledExpired`.

**Cost.** One check of a signature for each transaction that ends with either error. One that is saved pays nothing.
