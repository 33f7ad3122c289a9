# A passkey's terms are part of its key

A new passkey must not spend without its PIN or fingerprint, and nobody may be locked out of an old one.

| Option | Verdict |
| --- | --- |
| Demand verification of every passkey, under new rules | Locks out, for good, a key on a device that cannot verify |
| Ask the device for `credProtect` at its highest level | It is an optional extension, and no ledger could check it |
| Record the demand in the account's state | It would hold only on ledgers where the owner has sent a transaction |
| Put the terms in the key's bytes | Chosen |

An address is the hash of all 65 bytes of a key. A compressed point takes 33, which leaves 32 for the hash of the origin, and the first byte tells the two forms apart.
So the terms hold on every ledger, and need no state. No format changes: release 0.4.0 can parse such a transaction, and derives the same address.
Whoever presents the same point without the terms signs for another address.

The origin is read from `clientDataJSON` by its text, as the challenge is, so that no block depends on a JSON parser.
`View.VerifyP256` takes a bound key too, since a builder may pass it a passkey's `publicKey`.
