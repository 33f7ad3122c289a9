# With `--node`, `--asset NAME` paid the currency of a ledger that had lost the name

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** `pay --asset quill --node URL` paid asset 1, of a retired ledger, when the name meant ledger 4. A successor's id gave a balance of 0.

**Cause.** The command asked the named node for the provider's records. That always failed, and it then returned what the profile remembered without checking the name.

**Fix.** `Client.Asset` ignores `Options.Node`, and applies the rule for ledgers' names: the provider proves the holder, or a recent block shows that the remembered ledger still has it.
`transfer send --sign-only` and `transfers.Asset` use it too. If no node answers at all, only `--sign-only` goes by the remembered name, and it says so except under `--json`. A cold signer has nothing else.

**Test.** `TestAnAssetsNameMeansItsNewestLedgerAtAnyNode`.

**Cost.** A home that can reach neither the provider nor the issuing ledger must give the asset's id. The destination of an offline transfer is still the remembered one; a transfer to a dead line comes back.
