# The first key of an account that needs several could neither propose nor begin a file

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** An operator's account was put under two keys. Its own key's proposal was refused, and the file that it signed took no second signature.

**Cause.** Two places took a key's address for an account that the key controls alone. An officer proposes from its own account, which here is the one that needs the quorum. And clients chose the scheme with one signature whenever the account was the key's own.

**Fix.** Under version 6 of the rules, a first key that is still on its keychain may send `harbor-propose` and `harbor-approve` alone. It needs a payer unless its highest fee is 0, or one stolen key could spend the account on fees. The audit knows the same rule. Both clients leave room for more signatures when a draft names its account, as the commands do for `--sign-only` with `--sign-with`.

**Test.** `TestAFirstKeyAmongOthersCanProposeAndApproveButSpendNothing` and `TestAFileThatAnAccountsFirstKeyBeganTakesMoreSignatures`.

**Cost.** A draft that names the key's own account is about 40 bytes longer.
