# `asset show` asked for version 6 of a ledger that had it

Found by an independent tester (a model). Fixed.

**How it showed.** Between the repeat of a refused freeze and its confirmation, `asset show` said that the confirmation "takes version 6 of the rules", whatever version the destination had.

**Cause.** The issuer's ledger does not know a destination's version, and the command did not ask.

**Fix.** The command asks the destination, and names the version only if that ledger lacks it.

**The kind.** Every other message that names version 5 or 6 was read, and every comparison with one of them. The messages follow a check of the ledger's own version, or name the version that brought a feature.
The commands had one function named `needsNewestRules` that meant version 5, and it was renamed.

**Test.** `TestARefusedDecreeAsksOnlyForWhatItsDestinationLacks`.
