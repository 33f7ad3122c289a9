# `--remove ""` kept a stolen key, and `signer allow --ledger ""` allowed every ledger

**Found by.** An independent tester (a model), in the area `guards`.

**How it showed.** A script's quoted variable was empty, and both commands exited 0.

**Cause.** [The earlier fix](empty-after-pays-anyway.md) looked only at flags that take one string. A list's parser turns an empty value into no element.

**Fix.** `checkNoneLost` sees each value as typed, and refuses an empty one for any list. `signer.toml` had the same mistake, so `ledgers = []` is refused there.

**Test.** `TestOnlyFreeTextAndGlobalFlagsMayBeEmpty`, with two more cases, and `TestDeletingAHostsLastLedgerDoesNotAllowItAll`.

**Cost.** A script must leave out a list's flag to get its default. A signer whose file has `ledgers = []` does not start until that line is deleted.
