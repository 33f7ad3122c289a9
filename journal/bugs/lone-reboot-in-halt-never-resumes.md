# A lone validator that rebooted during a halt never resumed the consumer

**Found by.** A model, while it traced four process tests that had failed.

**How it showed.** Its node said `catching up, but no peer answers` for good, and took no packet. It was a regression of [the wait for newcomers](founders-snapshot-forks.md), and was never released.

**Cause.** The node weighed whether it was level before it ended the doubt, in one step. Any later event would have weighed it again, but a lone validator of a halted ledger has none.

**Fix.** It weighs again once that wait has ended.

**Test.** `TestALoneValidatorThatRebootsInAHaltCatchesUp` failed without the fix. So did a devnet whose marks of the boot were renamed.

**Cost.** None.
