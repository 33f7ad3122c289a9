# A call that named one ledger got another's answer

**Found by.** A tester (a model), who used release 0.5.0 as a builder of a client would.

**How it showed.** A newer ledger had taken a retired one's ports. `Accept: */*;ledger=1`, which lacks only the manual's space, got the newer ledger's balance with no error. So did `ledger=99`, which does not exist.

**Cause.** The header was matched as a literal prefix, and whatever did not match went to the node's own ledger.

**Fix.** Package `mime` reads each media range. A call that names a ledger gets that one, or `unavailable`, on which both clients ask another node. A range that mentions a ledger and cannot be read, or two that disagree, get `invalid_argument`.
Other malformed ranges are passed over, because Java's default header has one. `--ledger 1 --node URL` was refused at such a port, and now reaches the retired ledger.

**Test.** `TestACallGetsTheLedgerThatItNamesOrARefusal`, which failed before.
