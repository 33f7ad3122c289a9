# `tx show` called a payment in a retired namesake's last blocks `expired`

**Found by.** An independent tester (a model), by reading the fixes of batches and the client. A test then showed it.

**How it showed.** A payment was saved on Quill, whose successor took the name within two minutes and started with it. The one node that served the old ledger lacked that block.
`tx show --ledger quill` said `expired` with exit 0, and only listed the old ledger as unchecked. Signing afresh would have paid twice.

**Cause.** The search let a retired namesake pass if its blocks had been searched as far as its nodes gave them, though nothing proved that those were all.

**What else was tried.** The first suspicion was of a namesake whose blocks cannot be read at all. That case was right: `Ledger.Transaction` fails, and so does the command. The test covers it too.

**Fix.** A namesake that does not prove the transaction absent makes the command fail, retired or not.

**Test.** `TestAPaymentInARetiredNamesakesUnreadBlocksIsNotCalledExpired`.

**Cost.** A transaction whose two minutes overlap both ledgers gets `expired` only once the old one's last block is proven, or with `--node`.
