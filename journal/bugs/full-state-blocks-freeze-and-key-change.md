# A holder who filled the state could not be frozen, and stolen keys could not be replaced

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** After 11,011 payments to new accounts on a ledger of 1 MiB, a freeze, an account's first change of keys and a proposed change all failed with `state_full`. The thieves could still pay.

**Cause.** Each adds an entry. A change of keys was vital only if it was no longer than the stored keychain, and a key's own account has none stored.

**Fix.** Under version 6 of the rules, an issuer's first 65,536 rulings are vital, and so is replacing the first key of an account that exists. No stranger can use up either. A proposed change of keys may use [half of](guards-use-up-the-reserve.md) the sixteenth beyond the limit. Making those vital too was rejected, since each of an account's ten keys could then add more than the account's own size.

**Test.** `TestAFullStateStopsNoFreezeAndNoReplacementOfAKey`, under both versions.

**Cost.** If every account of a full state replaces its key, the state grows to a little over twice its limit.

**What remains.** Somebody who goes on to fill that half stops proposals again. Officers can then still replace a key by signing one transaction together.
