# The proof of a ledger's standing

## Cursors that name no ledger

[The earlier entry](bug-provider-cursor-skips-deposits.md) showed that no node can both serve a consumer's cursor without an id and refuse a provider's.
It kept the old cursors working, at the price of skipped deposits. `StreamEvents` now refuses both. A caller adds one field once, and the refusal names it.
The start needs no id, since it skips nothing. Two of the project's own callers sent such cursors: the explorer and the witness.
