# A copy of a retired ledger locked its shared accounts without a word

**Found by.** An independent tester (a model), who tried to break the fixes on who may spend.

**How it showed.** `launch --copy` of a retired ledger succeeded. A treasury had 4,000 on the copy, and could be neither invited nor opened there. Under release 0.4.0 it could pay.

**Cause.** A copy now [keeps no keys](../keys-in-a-first-state.md), and only a shared account's home can invite it. The check before a copy passed over shared accounts.

**Fix.** `launch` asks the provider about the home of each shared account that has keys in the export. If neither that ledger nor a successor runs on this network, it names the accounts and stops, unless `--reset-keys` is passed. One message lists both kinds of loss, so that the flag accepts none unseen.
Keeping the keys was rejected: it brings back [the theft by a removed key](copy-opens-account-for-removed-key.md), which is worse.

**Test.** `TestACopyLocksNoSharedAccountUnasked`.

**Cost.** One query for each home. Such an account still cannot spend on a copy until a successor of its home runs and invites it.

**What remains.** A home that retires after the launch, and before the invitation, locks the account as it would on any other ledger. An account that was never opened on the original is not named.
