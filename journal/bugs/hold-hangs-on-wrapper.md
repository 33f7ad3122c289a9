# `validator hold` hung on a program that was a script

Found by an independent tester (a model), in the area of the operator's tools.

## How it showed

A `[programs]` entry ran the node without `exec`. `hold` never returned, the status said `held` while the node went on signing, and the supervisor ignored SIGTERM.

## The cause

`Kill` killed only the script, and then waited for the link, which the node still held.

## The fix

`Kill` signals the process group, which each child already had, and `Stop` wakes the whole group. `Kill` also ends its half of the link, so a node that has left the group stops in good order.
Closing the link outright would return sooner, but before the node had let go of its disk. Asking a program for its version could hang in the same way, and is now bounded.

## Tests

`TestKillingAScriptEndsWhatItStarted` failed without the fix.

## The cost

None.
