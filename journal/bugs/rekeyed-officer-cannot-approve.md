# An officer who had replaced its own account's key could approve with neither key

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** `account approve` was refused with the old key, and failed with the new one.

**Cause.** The command took the signing key's address for the officer. The ledger would have taken an approval from the officer's account.

**Fix.** If the key is none of the shared account's, `account approve` and `--propose` look for the officer whose own account has it, and send from there.

**Test.** `TestAnOfficersNewKeyApprovesInItsName`.

**Cost.** One more query, and up to ten for such a key. Offline, a key stands only for itself. A keychain names keys and not accounts, so only one of those carries a proposal out, and a stolen one must be replaced in the shared account too. The manual now says so.
