# Only a successor starts with accounts' keys

Anybody may write a first state. A keychain or a session in it controls whatever is later sent to that address, in any currency. So it may hold one only if approvers can check it.

| Option | Verdict |
| --- | --- |
| Drop only shared accounts' keys | A launcher could still claim any key's own account |
| Have a copy name its ledger and height, and compare | Nodes keep only a recent state, and the original may be of another network. A true but old export would still bring back a removed key |
| Refuse keys in `firststate.Verify` | A new host could not start a copy that 0.4.0 had approved |
| Refuse keys at approval, unless it is a takeover | Chosen. No rule changes, since the provider never sees a first state |

A copy therefore gives a key's own account back to its first key, as on any ledger that launches later. But a copy also brings that account's balance and items, and the first key may have been stolen.
Leaving the balance out would not cover the application's data, which Harbor cannot read. So `launch` stops and names those accounts, and `--reset-keys` goes on.

An application's own data in a first state is still the launcher's word, like the balances. In the built-in applications it concerns only the new ledger's own currency and items.
