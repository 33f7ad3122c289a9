# A finished batch paid again when `--asset` was a successor's id

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** With the provider silent for 2 s, `balance --asset 3` gave 0 where the account held 100 of ledger 3's currency, asset 1. A finished batch that was run again paid every row again.

**Cause.** After 2 s, the command took an id that the profile lacked for an asset of that number. A batch looked its asset up three times. With a guess in the second look-up alone,
it had a new name and group, so it found no record of the first run, while its operations paid the true asset.

**Fix.** Only a proof chooses an asset. `Client.Asset` takes the currency from the profile, which holds only proven ones, or else from the provider or the issuing ledger, and stores it. Without a proof it fails.
A batch looks its asset up once. The report suggested keeping the guess under `--sign-only`, but a wrong guess there costs a fee, and a fresh network file has every id.

**Test.** `TestASuccessorsIDIsNeverGuessedToBeAnAsset`. The second payment itself is shown only by the tester's script, which now passes.

**Cost.** An id that the profile does not know fails while the provider is down, even if it is an asset's own. The profile keeps one ledger for each name, so that includes a line whose name has passed to another.
An id that the profile knows no longer costs a query.
