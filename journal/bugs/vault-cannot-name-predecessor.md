# A vault could not verify a receipt of a ledger whose name had passed on

**Found by.** An independent tester (a model), while testing [old receipts offline](gap-vault-cannot-verify-old-receipt.md).

**How it showed.** After a takeover under the same name, a machine without a network refused the predecessor's receipts: "the provider is needed to prove the name of ledger 1". No export helped.

**Cause.** A profile kept ledgers by name, and only the newest of each.

**Fix.** A ledger that loses its name moves to `former_ledgers`, by id, with its name and slot. `network export` opens every ledger that has launched, so its file lists them all. Go and TypeScript read and write the field.

**What failed.** To put the ledger's name in one error message, the receipt's check was given a named handle without a slot. That overwrote the profile's slot with 0, and `TestAnExchangeMissesNothingAcrossATakeover` failed. It was taken back.

**Tests.** `TestAReceiptVerifiesOfflineAfterItsLedgersNameHasPassedOn` and web/client/test/takeover.test.ts. The tester's script passes.

**Cost.** About 50 bytes in a profile for each such ledger. Release 0.2.0 ignores the field.
