# A running `harbor relay` never learned where validators had moved

**Found by.** An independent tester (a model), in the area `crosschain`.

**How it showed.** Four validators moved one by one, and then their own relays stopped. Quill halted, while the spare dialled the four old addresses after one warning.

**Cause.** The relay copied each ledger's URLs once, and so did the client through which it reads the provider.

**Fix.** The command runs under `KeepConnected`, as `events --follow` does: it follows the published addresses, saves them in its home, and starts afresh on them. It also looks every 10 s without a sign of a move, because the set does not show a move of an API alone. Only the first start may fail for a silent provider, and the warning repeats each minute.

Replacing the clients inside the relay, as the report suggested, would have left the home and the provider's client on the old addresses.

**Test.** `TestASpareRelayFollowsValidatorsThatMove`, with a home that runs nothing else.

**Cost.** Two proven queries every 10 s, and a restart of the relay's links at each move. A relay that reaches no node while all of them move needs a newer network file. Ledgers that only former validators run were [a later fix](relay-misses-former-validators.md).
