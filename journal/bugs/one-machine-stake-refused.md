# `scripts/one-machine.sh busy --stake even` did not start

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** The script ended with "--stake is given twice".

**Cause.** It passed `--stake uneven` and then its caller's flags, and [two values of such a flag are now refused](flag-slips-pay-or-drop.md).

**Fix.** It leaves out its own `--stake` if the caller gives one. Its other flags are numbers, which may be repeated.

**The rest of its kind.** `three-regions.sh` takes the stake as an argument, and its variables replace its flags. `wide-exam.sh` adds only `--hosts` to the flags that its caller may give, and that is its first argument.

**Test.** `TestTheScriptForOneMachinePassesOnItsCallersStake`, which failed before.
