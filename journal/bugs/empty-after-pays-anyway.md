# `--after ""` dropped the condition, and paid

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** A script passed on the id of a payment that had been refused. The id was empty, and the second payment was made.

**Cause.** Commands took an empty value for a flag that was not given. So did `--asset`, `events --after` and `item mint --to`.

**Fix.** The console refuses an empty value for every command's flags, in one place. Free text, such as `--memo`, may be empty.

**Test.** `TestOnlyFreeTextAndGlobalFlagsMayBeEmpty`.

**Cost.** A script that passes an empty value to mean the default must leave the flag out. A first read of events takes `--after 0:0`.

The first try refused an empty `--home` and `--node` too. An existing test passes `--home ""` to reach `HARBOR_HOME`, as a wrapper would, so the global flags keep their meaning.
