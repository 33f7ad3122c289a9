# Moving a restored home ended its wait

Found by an independent tester (a model).

**How it showed.** Two of four validators were restored from backups, and rightly waited. Their operators then moved them, or set up remote signers, and ran `moved` as the manual says. A saved payment was undone.

**Cause.** One flag said that a record was a copy, however many copies lay behind it, and `moved` cleared that.

**Fix.** The copy of a record that was already in doubt counts as lost, which `moved` does not end. The same hole was in the new [wait after a reboot](../rebooted-validators.md), so a signer that starts under that rule leaves a mark which a copy brings along.

**Test.** `TestMovingARecordEndsNoWaitThatBeganBefore`.

**Cost.** A lone validator that is moved, started without `moved`, and moved again needs `--forget`.
