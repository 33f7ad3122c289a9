# A remote signer lost a damaged key at its next restart

Found by an independent tester (a model).

**How it showed.** `signing/1.key` was zeroed while the signer ran. It said nothing, and after an orderly stop it could not start again.

**Cause.** Only the supervisor [wrote keys back](lost-key-rotation-kills-network.md).

**Fix.** The signer compares each held key's file with its bytes every second and as it stops. It sets a damaged file aside, and writes the key back under the same passphrase. The older key stays destroyed if it is not the published one, and no record's set has it.

The supervisor's guard was not reused. It learns what is needed from its nodes, and reads only plain keys.

**Tests.** `TestADamagedKeyIsWrittenBack` and `TestSparesMendAChangedDigitAndLeaveASpentKeyDestroyed`.

**Cost.** Two small reads a second. An old key that a retired ledger's record still names can be destroyed only while the signer is stopped. There is a line in the log, and no alert.
