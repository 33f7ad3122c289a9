# `restart --at now` cancelled the restart that was planned for later

Found by an independent tester (a model), in the area of the operator's tools.

## How it showed

The command succeeded without a word of the plan, and the agreed time passed with no restart.

## The cause

A restart at once was a plan whose time had come. It replaced the other, and carrying it out deleted the plan's file.

## The fix

It is now an order of its own, and the new supervisor takes up the plan as it would after a reboot. Refusing was the other choice, but the status itself advises this command.

## Tests

`TestARestartNowLeavesALaterPlanStanding` failed without the fix.

## The cost

An operator who restarts early in place of the plan gets a second restart, unless they pass `--cancel`.
