# Two failed rotations hid the restored signing key

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** In a failover of a validator that the provider needed, `rotate-key` failed twice, and each try added a key. The backup was then copied in. Nodes read only the newest two keys, so the status said that the home lacked a key that was there.

**Cause and fix.** They are those of [the abandoned failover](abandoned-failover-kills-network.md). No key is added now while a ledger waits for the published one. If all ledgers go on without it, hiding it stops nothing, and the rotation can be finished.

Reusing the key of the earlier try was not chosen. A home from an old backup has keys that were published once, which the provider refuses, and no query tells those from fresh ones.

**Test.** `TestALostKeyIsNotReplacedWhileALedgerWaitsForIt` requires that the refused try leaves no key.
