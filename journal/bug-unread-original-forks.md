# A home that was moved without a trace forked a ledger

Found by an independent tester (a model).

**How it showed.** Two of four stopped homes were moved and ran on. Their originals were later started beside a laggard, while the fourth was down. A verified balance was 0 after a saved payment of 777.
The move was made by restic, through a read-only mount, or by `tar --atime-preserve=system`. A plain `cp -a` forked too if a backup was later put over the original.

**Cause.** The signer noticed a copy by its record's time of reading. Linux keeps none for the first three, and the restore wiped it.

**Fix.** The signer [doubts its record at every start of its process](every-start-is-doubted.md). On real processes, the originals now wait after the read-only mount, `tar` and the restore. restic was not run again.
[Three narrower cases stay open](bug-old-home-without-reboot-forks.md).

**Test.** `TestANewProcessDoubtsItsRecordWhateverTheDiskShows`.

**Cost.** Two of four that restart at once while a third is down wait for it or for an operator.
