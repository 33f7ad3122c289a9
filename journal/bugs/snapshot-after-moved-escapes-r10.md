# A snapshot from just after `validator moved` looked sound after a reboot

Found by an independent tester (a model).

**How it showed.** Two of four homes were moved, and their disks were snapshotted before the next start. They were later rolled back with a reboot, while a third validator lagged and the fourth was down. A reader got a verified balance of 0 after a payment of 777.

**Cause.** `moved` removed the boot mark of [rule R10](../rebooted-validators.md), and left the next signer to write one. A record without a mark counts as sound. `--forget` and `validator init` left no mark either.

**Fix.** All three mark the present boot.

**Test.** `TestARecordThatNoSignerHasOpenedSinceACommandIsUnsureAfterAReboot`. On real processes, a renamed boot mark stood in for the reboot.

**Cost.** A reboot between one of these commands and the next start now counts like any other. So if most founders reboot between `init` and their first start, they wait for all founders or for `validator moved`.
